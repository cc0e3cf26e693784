// Holds a simulated fleet to its promises, from what really happened and not from what any agent believes.
//
// A reset is false unless the peer had died or lost its end, or no host within the judge's reach heard the
// peer's host. A death is missed if a partner's socket is still open at the end. An error is late if it comes
// over 2 s after the death, and over 2 s after the last of the second faults that docs/fleet.md lists.
#pragma once

#include <string>

#include "simulation.hpp"

namespace nearwire::fleet {

struct Findings {
  size_t deaths_heard = 0;      // by a socket
  size_t excused_as_late = 0;   // of those: after 2 s, behind a second fault
  size_t partition_resets = 0;  // of living connections, rightly
  size_t kept = 0;              // sockets that were open at the end, rightly
  size_t forgotten = 0;         // partners of a dead VM of which every agent has lost its record
  Time slowest{};               // of the errors that had no second fault
  std::vector<std::string> false_resets;
  std::vector<std::string> missed_deaths;
  std::vector<std::string> late_errors;

  [[nodiscard]] bool clean() const {
    return false_resets.empty() && missed_deaths.empty() && late_errors.empty();
  }
  void add(const Findings& other);
  [[nodiscard]] std::string breaches() const;
};

class Referee {
 public:
  // Watches from now on. It must outlive the simulation's running.
  explicit Referee(Simulation& fleet);

  // Call once all faults have ended, and the fleet has had some seconds.
  Findings conclude();

 private:
  struct HostState {
    bool working;
    bool agent_cut_off;
    bool slow;
    Time queue;
    uint64_t boot;
  };
  struct RunState {
    size_t host;
    bool audible;
    bool stalled;
    bool announced;  // its host's agent has been told of it
    std::vector<size_t> registered_at;
    std::vector<size_t> remembered_by;  // if it is dead: the hosts whose agents have a record of its address
  };
  struct Conversation {
    size_t listener;  // a host whose agent can see that its VM hears the other's
    size_t speaker;
    bool is_bulk;
  };
  struct Moment {
    Time time{};
    Time last_queue = kNever;  // when any host last had one
    Time deepest_queue{};      // so far
    std::vector<HostState> hosts{};
    std::vector<bool> open{};  // for each pair of hosts
    std::vector<RunState> runs{};
    std::vector<Conversation> conversations{};

    [[nodiscard]] bool is_open(size_t one, size_t other) const;
    [[nodiscard]] bool agents_meet(size_t one, size_t other) const;
    [[nodiscard]] bool hears(size_t listener, size_t speaker) const;
    [[nodiscard]] bool hears_by_anyone(size_t judge, size_t speaker) const;
    [[nodiscard]] bool all_hear(size_t speaker) const;
  };

  void take_moment();
  [[nodiscard]] std::span<const Moment> moments(Time from, Time until) const;
  [[nodiscard]] bool was_heard_before(size_t judge, size_t host, Time now) const;
  [[nodiscard]] bool was_heard(size_t judge, size_t host) const;
  [[nodiscard]] bool knows_where(size_t host, size_t run) const;
  void check_reset(size_t socket, size_t judge);
  [[nodiscard]] bool is_hindered(const Moment& moment, size_t partner, size_t victim) const;
  void check_death(size_t socket);
  [[nodiscard]] std::string describe(size_t socket) const;

  Simulation& fleet_;
  const Time began_;
  std::vector<Moment> moments_;
  std::vector<Time> heard_;  // for each pair of hosts, last
  Findings findings_;
};

}  // namespace nearwire::fleet
