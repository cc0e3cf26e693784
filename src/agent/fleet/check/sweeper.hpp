// The check of this host's connections. It is the part of the fleet that faces the kernel, and it knows no
// other host: it is told which addresses are suspect, and asks for a ruling on each.
//
// News of an address reaches only the VMs that have connections to it. An index says which, from each VM's
// last census. News also brings on a round in which the censuses that are out of date are taken anew, and a
// second round a little later, for a `connect` that began as the news came. Rounds take a small share of a
// core, so when news comes thick and fast, one round serves all of it.
//
// A VM has a thread only during a step of its check, so one that is slow or stuck delays no other:
//
//   State      News, or its time has come   Its step ends
//   kResting   kStepping
//   kStepping  kBehind                      kResting, or forgotten once it is removed and has nothing to do
//   kBehind    kBehind                      kStepping
//
// Any thread may call, and only `await_crashes` waits.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <thread>

#include "agent/fleet/check/remote_checks.hpp"
#include "agent/fleet/check/sweep.hpp"

namespace nearwire::fleet {

class Sweeper {
 public:
  // Reports when a VM last heard a peer, and returns the ruling on that peer. It is called in the VMs' steps,
  // and never after the Sweeper's end.
  using Consult = std::function<Ruling(const std::string& vm, const AddressKey& peer, Time heard)>;

  // Takes what a VM's check asks of other agents or replies to them, on the same terms.
  using Relay = std::function<void(const std::string& vm, std::vector<SocketQuery> queries)>;

  // Is told each time that a sweep finds a VM with no link, on the same terms.
  using Unplugged = std::function<void(const std::string& vm)>;

  struct Counts {
    uint64_t reset;       // sockets
    uint64_t challenged;  // the same
    uint64_t steps;
    uint64_t censuses;
  };

  // Construct it in the host's network namespace.
  explicit Sweeper(Consult consult, Relay relay = {}, Unplugged unplugged = {});
  ~Sweeper();
  Sweeper(const Sweeper&) = delete;
  Sweeper& operator=(const Sweeper&) = delete;

  // Unless `note_arrival` follows, the VM waits its turn to have its idle connections asked about.
  void add(const std::string& name, uint64_t tenant, int netns, const std::vector<AddressKey>& keys = {});
  void add(const std::string& name, RemoteChecks::Vm vm);
  void remove(const std::string& name);
  void suspect(const std::set<AddressKey>& peers);
  void suspect_all();
  // Brings on a round. Each census relays the peers that it finds, and is taken at least once a minute.
  void take_census();
  // Hands the VM's check a query or a reply that is addressed to it.
  void deliver(const std::string& name, const SocketQuery& query);
  // Has all of the VM's connections swept. It had left its last host by `left_by`.
  void note_arrival(const std::string& name, Time left_by = kForever);
  // Has the connections that the VM's programs still hold reset, even if the VM is removed next. `note` is
  // kept until that is done.
  void note_crash(const std::string& name, const Sparing& spare = {}, std::shared_ptr<const void> note = {});
  // Waits until that is done for all of them, for `limit` at most. Hold no lock that the callbacks take.
  void await_crashes(Time limit) const;

  // Whether a step of the VM's check has lasted kHeldUp, as one does that waits for a kernel's lock.
  [[nodiscard]] bool is_held_up(const std::string& name) const;

  // A VM has died whose sockets cannot be listed.
  void note_loss();

  // Of the VMs that `note_crash` has named. See DeadConnections::had.
  [[nodiscard]] std::optional<SocketQuery> was_of_dead_vm(const SocketQuery& query) const;
  [[nodiscard]] Counts counts() const;

 private:
  class Schedule;

  std::shared_ptr<Schedule> schedule_;
  std::unique_ptr<class ReturningLinks> links_;
  std::jthread timer_;
};

}  // namespace nearwire::fleet
