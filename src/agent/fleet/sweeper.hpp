// Runs the sweeps of this host's VMs. Each VM has a thread of its own for them, so one that has very many
// sockets delays no other. Only `await_crashes` waits for one, and any thread may call.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "agent/fleet/sweep.hpp"

namespace nearwire::fleet {

class Sweeper {
 public:
  // Reports when a VM last heard a peer, and returns the ruling on that peer. It is called on the VMs'
  // threads, and never after the Sweeper's end.
  using Consult = std::function<Ruling(const std::string& vm, const AddressKey& peer, Time heard)>;

  // Takes what a VM's thread asks of other agents or replies to them, on the same terms.
  using Relay = std::function<void(const std::string& vm, std::vector<SocketQuery> queries)>;

  enum class Translations {
    kReadAnew,  // the host's service addresses may have new connections that matter
    kAsRead,
  };

  // Construct it in the host's network namespace.
  explicit Sweeper(Consult consult, Relay relay = {});
  ~Sweeper();
  Sweeper(const Sweeper&) = delete;
  Sweeper& operator=(const Sweeper&) = delete;

  // The caller keeps these from running at the same time.
  void add(const std::string& name, uint64_t tenant, int netns, const std::vector<AddressKey>& keys = {});
  void remove(const std::string& name);
  // Has every VM swept, or `only` the one of that name.
  void suspect(const std::set<AddressKey>& peers, Translations translations, const std::string& only = {},
               Time delay = {});
  void suspect_all();
  // Hands the VM's thread a query or a reply that is addressed to it.
  void deliver(const std::string& name, const SocketQuery& query);
  // Has all of the VM's connections swept.
  void note_arrival(const std::string& name);
  // Has the connections that the VM's programs still hold reset, even if the VM is removed next.
  void note_crash(const std::string& name, const Sparing& spare = {});
  // Waits until that is done for all of them, for `limit` at most. Hold no lock that the callbacks take.
  void await_crashes(Time limit) const;

  // A VM has died whose sockets cannot be listed.
  void note_loss();

  // Of the VMs that `note_crash` has named. See DeadConnections::had.
  [[nodiscard]] std::optional<SocketQuery::State> was_of_dead_vm(const SocketQuery& query) const;
  [[nodiscard]] uint64_t sockets_reset() const;
  [[nodiscard]] uint64_t sockets_challenged() const;

 private:
  struct CommonGround;
  class SweepingThread;

  std::shared_ptr<CommonGround> common_;
  std::map<std::string, std::shared_ptr<SweepingThread>> threads_;
};

}  // namespace nearwire::fleet
