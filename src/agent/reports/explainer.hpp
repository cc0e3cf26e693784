// Says which path a connection takes and why, from what both of its ends report.
#pragma once

#include <map>
#include <optional>
#include <unordered_map>
#include <unordered_set>

#include "agent/broker/broker.hpp"
#include "agent/local/local.hpp"
#include "agent/reports/causes.hpp"
#include "sockets/traffic.hpp"

namespace nearwire::agent {

// What a guest says of one of its sockets.
struct Account {
  pid_t pid = 0;
  int descriptor = -1;
  Cause cause = Cause::kUnknown;
  uint64_t ring_sent = 0;
  uint64_t ring_received = 0;
  uint32_t ring_writes = 0;
  std::string_view detail{};
};

struct Explanation {
  Cause cause;
  bool lies_with_peer = false;
};

struct ListedConnection {
  sockets::Traffic::Connection socket;
  Account account;
  Explanation why;
};

class Explainer {
 public:
  // The kernel's two names for a socket.
  struct Name {
    uint64_t cookie;
    uint32_t inode;
  };

  Explainer(const Broker& broker, const Local& local)
      : registry_(broker.registry), parties_(broker.parties), local_(local) {}

  // Call it whenever the registry has changed.
  void forget_vms();
  // What guests say is kept for a while, since every VM's connections lead to the same few peers. After this
  // the VM's guests are asked afresh, and so are the others whose word is older than `oldest`.
  // For an operator who `is_waiting`, a socket that no guest reports gets a second look.
  void refresh(const std::string& vm, Clock::duration oldest, bool is_waiting);

  // What LimitedGuests has found in the VM.
  void note_limited(const std::string& vm, const std::unordered_set<std::string>& files);

  // `vm` describes the connection's VM, which may have left.
  Explanation explain(const control::VmSpec& vm, const sockets::Traffic::Connection& connection);
  // The same for an operator. `leased` is from `leased_sockets`.
  ListedConnection list(const Vm& vm, const sockets::Traffic::Connection& connection,
                        const std::unordered_set<uint64_t>& leased);
  // The cookies of the VM's sockets that have a slot in an open channel. An idle guest has not seen a seal.
  static std::unordered_set<uint64_t> leased_sockets(const Parties& parties, const Vm& vm);
  [[nodiscard]] auto leased_sockets(const Vm& vm) const { return leased_sockets(parties_, vm); }

 private:
  // A record gives its socket's cookie, which a restore from a checkpoint may have changed. Asking the kernel
  // which inode each descriptor has takes a hundred times as long, and is put off until a socket is missing.
  struct Accounts {
    Clock::time_point taken;
    std::unordered_map<uint64_t, Account> by_cookie;
    std::vector<std::pair<std::weak_ptr<const Process>, Account>> unnamed;
    std::unordered_map<uint64_t, Account> by_inode;
    Clock::duration grace{};  // costly ones are kept longer, or listing all VMs would take each anew for each
  };

  // Null if no process under Nearwire has the socket. It is valid until the next call.
  const Account* account_of(const Vm& vm, const Name& socket);
  // As `explain`, for a connection that is known not to be on rings, whatever its guest says.
  Explanation explain_tcp(const Vm& vm, const sockets::Traffic::Connection& connection);
  [[nodiscard]] Network& network_of(const Vm& vm) const { return *local_.site(vm.id).network; }
  [[nodiscard]] Accounts gather_accounts(const Vm& vm) const;
  Vm* owner_of(const sockets::Address& address, const std::string& tenant);
  // For a socket that no guest reports. Nothing if no process with a session holds it.
  std::optional<Cause> cause_in_guest(const Vm& vm, uint32_t inode);
  bool is_held_by_idle_guest(const Vm& vm, uint32_t inode);
  Cause cause_at(Vm& vm, const TcpTable::Socket& socket, bool used);
  bool may_look_at_peer();
  Explanation ask_peer(Vm& peer, const sockets::Flow& flow);

  const Registry& registry_;
  const Parties& parties_;
  const Local& local_;
  std::optional<std::multimap<sockets::Address, Vm*>> owners_;
  std::map<std::string, Accounts> accounts_;                              // by VM
  std::map<std::string, std::unordered_set<std::string>> limited_files_;  // likewise
  // For reading all of a VM's descriptors, which only a few sockets need.
  Allowance searches_{std::chrono::milliseconds(100), 100};
  Clock::time_point refreshed_;
  // Until the next `refresh`.
  size_t looks_at_peers_left_ = 0;
  size_t second_looks_left_ = 0;
  std::map<std::string, std::unordered_map<std::string, Cause>> guests_files_;  // by VM, as /proc names them
  std::map<std::string, std::unordered_set<std::string>> idle_guests_files_;
};

}  // namespace nearwire::agent
