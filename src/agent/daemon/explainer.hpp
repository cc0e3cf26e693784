// Says which path a connection takes and why, from what both of its ends report.
#pragma once

#include <map>
#include <optional>
#include <unordered_map>
#include <unordered_set>

#include "agent/daemon/causes.hpp"
#include "agent/vms/registry.hpp"
#include "sockets/traffic.hpp"

namespace nearwire::agent {

// What a guest says of one of its sockets.
struct Account {
  pid_t pid = 0;
  int descriptor = -1;
  Cause cause = Cause::kUnknown;
  uint64_t ring_sent = 0;
  uint64_t ring_received = 0;
};

struct Explanation {
  Cause cause;
  bool lies_with_peer = false;
};

class Explainer {
 public:
  // The kernel's two names for a socket.
  struct Name {
    uint64_t cookie;
    uint32_t inode;
  };

  Explainer(const Registry& registry, const Guests& guests) : registry_(registry), guests_(guests) {}

  // Call it whenever the registry has changed.
  void forget_vms();
  // What guests say is kept for a while, since every VM's connections lead to the same few peers. After this
  // the VM's guests are asked afresh, and so are the others whose word is older than `oldest`.
  // For an operator who `is_waiting`, a socket that no guest reports gets a second look.
  void refresh(const std::string& vm, Clock::duration oldest, bool is_waiting);

  // `vm` describes the connection's VM, which may have left.
  Explanation explain(const control::VmSpec& vm, const sockets::Traffic::Connection& connection);
  // Null if no process under Nearwire has the socket. It is valid until the next call.
  const Account* account_of(const Vm& vm, const Name& socket);
  // The cookies of the VM's sockets that have a slot in an open channel. An idle guest has not seen a seal.
  [[nodiscard]] std::unordered_set<uint64_t> leased_sockets(const Vm& vm) const;
  // As `explain`, for a connection that is known not to be on rings, whatever its guest says.
  Explanation explain_tcp(const control::VmSpec& vm, const sockets::Traffic::Connection& connection);

 private:
  // A record gives the cookie of a socket that has been offered. For the others the kernel must be asked
  // which inode each descriptor has, which takes a hundred times as long, and is put off until one is needed.
  struct Accounts {
    Clock::time_point taken;
    std::unordered_map<uint64_t, Account> by_cookie;
    std::vector<std::pair<std::weak_ptr<const Process>, Account>> unnamed;
    std::unordered_map<uint64_t, Account> by_inode;
  };

  [[nodiscard]] Accounts gather_accounts(const Vm& vm) const;
  Vm* owner_of(const sockets::Address& address, const std::string& tenant);
  bool is_held_by_guest(const Vm& vm, uint32_t inode);
  bool is_held_by_idle_guest(const Vm& vm, uint32_t inode);
  Cause cause_at(Vm& vm, const TcpTable::Socket& socket, bool used);
  bool may_look_at_peer();
  Explanation ask_peer(Vm& peer, const sockets::Flow& flow);

  const Registry& registry_;
  const Guests& guests_;
  std::optional<std::multimap<sockets::Address, Vm*>> owners_;
  std::map<std::string, Accounts> accounts_;  // by VM
  // Until the next `refresh`.
  size_t looks_at_peers_left_ = 0;
  size_t second_looks_left_ = 0;
  std::map<std::string, std::unordered_set<std::string>> guests_files_;  // by VM, as /proc names them
  std::map<std::string, std::unordered_set<std::string>> idle_guests_files_;
};

}  // namespace nearwire::agent
