// All the work on one VM's connections: its sweeps, its replies to other agents, and what its own death
// leaves to do. A step may wait for whatever the VM controls, and one thread at a time may take it.
#pragma once

#include <shared_mutex>

#include "agent/fleet/check/delivery.hpp"
#include "agent/fleet/check/sweeper.hpp"
#include "agent/fleet/check/territory.hpp"
#include "agent/fleet/witness/resets.hpp"

namespace nearwire::fleet {

// What the checks of all VMs share. They may outlive the Sweeper, since a VM can keep a step from ending.
struct CheckContext {
  Ruling rule(const std::string& vm, const AddressKey& peer, Time heard);
  void pass_on(const std::string& vm, uint64_t tenant, std::vector<SocketQuery> queries);
  void note_unplugged(const std::string& vm);

  Translator host;
  std::shared_mutex consulting{};  // over the next three
  Sweeper::Consult consult;
  Sweeper::Relay relay;
  Sweeper::Unplugged unplugged{};
  DeadConnections dead{};
  std::atomic<uint64_t> reset = 0;
  std::atomic<uint64_t> challenged = 0;
};

class VmCheck {
 public:
  struct Crash {
    Sparing spare;
    mutable std::shared_ptr<const void> note;  // dropped once the sockets are reset
    Neighbours neighbours;
  };

  // What has happened since the last step.
  struct News {
    std::set<Address> peers{};           // whose connections are suspect
    std::vector<SocketQuery> queries{};  // and replies
    Time everything = kNever;            // when all last became so
    Time translated = kNever;            // the host's translations from before then lack a connection
    Time review = kForever;  // when to ask about every idle connection: see SweepPlanner::query_all
    std::vector<Crash> crashes{};
    bool removed = false;
    Time left_by = kForever;  // if it has just arrived
  };

  VmCheck(std::shared_ptr<CheckContext> context, std::string name, uint64_t tenant,
          std::shared_ptr<Translator> vm, std::vector<AddressKey> keys);

  // Returns when to take the next, even with no news. That is kForever if nothing is left to do.
  Time step(const News& news);
  // For the Sweeper's own calls, which cannot meet its destructor.
  void relay_remains(SocketQuery::State remains) const;
  // Any thread may call it.
  void report_peers(const std::set<Address>& peers) const;
  [[nodiscard]] const std::vector<AddressKey>& keys() const { return keys_; }

 private:
  void take_in(const News& news);
  Time check_connections();
  void sweep();
  void date_restored_sockets(SocketListing& listing);
  void silence(const Crash& crash);
  void begin_delivery();
  void await_first_answer();
  Time watch_delivery();
  void end_delivery();
  void tell_of_remains(SocketQuery::State remains) const;

  const std::shared_ptr<CheckContext> context_;
  const std::string name_;
  const uint64_t tenant_;
  const std::vector<AddressKey> keys_;
  const bool is_hosts_;  // its namespace
  Territory territory_;
  SweepPlanner planner_;
  std::vector<SocketQuery> asked_;
  Time translated_ = kNever;  // as in News
  Time retry_delay_;
  Time left_by_ = kForever;            // from an arrival until its sweep
  std::map<uint64_t, Time> restored_;  // by cookie, for ListedSocket::heard_by
  bool is_removed_ = false;
  std::optional<Delivery> delivery_;
  Time next_ping_ = kNever;
  const DeadConnections::Delivering delivering_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace nearwire::fleet
