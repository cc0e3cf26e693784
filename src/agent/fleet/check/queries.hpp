// What the agent of a peer has said about one VM's connections to it. It is pure.
//
// A keepalive can be lost, filtered or sent astray, and a paused VM answers none. The peer's agent sees the
// socket all the same, and asking it puts no packet on the connection.
#pragma once

#include <algorithm>
#include <unordered_map>

#include "agent/fleet/record.hpp"

namespace nearwire::fleet {

class Queries {
 public:
  // Of one socket. Each time is that of a query, and not of its reply.
  struct Finding {
    Time present = kNever;
    int misses = 0;  // in a row
    Time first_miss = kForever;
    Time last_miss = kNever;
    bool is_unknown = false;
    bool is_claimed = false;   // for a dead VM, by its host
    Time delivering = kNever;  // that VM's kernel was still at work
    bool may_be_dead = false;
    Time disclaimed = kNever;
  };

  // Whether to ask about the socket now. The first query is put off until `first`, and a repeat by `slack`,
  // which doubles with each.
  bool try_to_ask(uint64_t cookie, Time first, Time now, Time slack = {});
  // When `try_to_ask` will next agree.
  [[nodiscard]] Time next_try(uint64_t cookie, Time slack = {}) const {
    return entries_.at(cookie).due_with(slack);
  }
  // The last two queries have had no reply.
  [[nodiscard]] bool is_ignored(uint64_t cookie) const;
  void note(const SocketQuery& reply);
  // Misses before that count no longer.
  void note_heard(uint64_t cookie, Time time);
  [[nodiscard]] Finding finding(uint64_t cookie) const;

 private:
  struct Entry {
    Time due;
    int unanswered = 0;
    Finding finding{};

    [[nodiscard]] Time due_with(Time slack) const {
      return unanswered > 0 ? due + slack * (1 << std::min(unanswered - 1, 3)) : due;
    }
  };

  std::unordered_map<uint64_t, Entry> entries_;  // by cookie
};

}  // namespace nearwire::fleet
