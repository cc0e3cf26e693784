// What a thread does to a mixed set around a sleep, in epoll_wait or in poll. All of it needs the set's lock.
#pragma once

#include "guest/wait/scanning.hpp"

namespace nearwire::guest {

// Every channel rings for news from now on, and what came before is listed.
inline void ask_for_bells(EpollSet& set, Want wanted) {
  for (const ScannedChannel& scanned : std::span(set.scanned, set.scanned_count))
    want(*scanned.doorbell, scanned.asker, scanned.asker == Asker::kFirstSet ? wanted : Want::kBellAtOnce);
  fence();
  scan_doorbells(set, ticks_now());
}

// Returns the place to sleep.
inline int begin_sleep(EpollSet& set, Want wanted) {
  const int place = place_to_sleep(set);
  ++set.sleepers;
  if (place < 0) ++(place == kInside ? set.sleepers_inside : set.sleepers_beside);
  ask_for_bells(set, wanted);
  return place;
}

// The last sleeper takes the request back, so that a writer who finds the set awake makes no system call.
inline void end_sleep(EpollSet& set, int place) {
  if (place < 0) --(place == kInside ? set.sleepers_inside : set.sleepers_beside);
  if (set.is_evicting) end_eviction_if_done(set);
  if (--set.sleepers > 0) return;
  for (const ScannedChannel& scanned : std::span(set.scanned, set.scanned_count)) {
    if (scanned.asker == Asker::kFirstSet) want(*scanned.doorbell, Asker::kFirstSet, Want::kNothing);
  }
}

// Other threads are asleep on the set, and this one may have used up the bell that would wake them.
void hand_over(EpollSet& set);

// What has fired in the private set of a set whose bells are apart.
struct FiredApart {
  epoll_event fired[64];

  // True if the program's set has events.
  bool hear(EpollSet& set, long count) const;
};

}  // namespace nearwire::guest
