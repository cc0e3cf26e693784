// Moves the threads that wait for rings to the process's home (protocol/wire/home.hpp), and away again.
//
// A thread at home has the home as its affinity. It also has the policy SCHED_BATCH, so that it lets the
// thread that woke it finish its turn. A turn is the work from the end of one wait to the start of the next.
//
// A thread moves only itself in, between two turns. Any thread can release them all, which is called leaving.
// The process leaves
//
// - when a thread's turns keep starting late or running long, so a rise in load needs no agent, unless the
//   host is too full for that to help;
// - when its home changes, or its agent falls silent; and
// - before any call that could see an affinity or a policy, or pass them on, so the program never meets a
// home.
//
// A blocking thread that takes turns with one peer may take a seat instead: one core, which the numbers of
// its channel and slot pick from those that it may use. Its peer picks the same, so the two share a core as
// TCP's wake-ups would have them do. The agent gave out those numbers, so neither VM chooses the other's
// core. A seat ends as a home does, and also when it stops paying (SeatAccount) or its thread stops waiting
// for rings.
//
// A thread whose affinity someone else has changed keeps that affinity.
#pragma once

#include <algorithm>

#include "guest/sys/deadline.hpp"

namespace nearwire::guest {

// A turn is late if its bytes waited this long for it, or if the turn before took four times as long.
inline constexpr uint64_t kLateTurn = to_ticks(700 * kMicrosecond);

void review_home(Thread& thread, uint64_t delay);

// At the end of a wait for rings. The wait was entered at `entered_at`, and the oldest bytes that it found
// arrived at `ready_at`. All three are readings of the time-stamp counter.
inline void begin_turn(Thread& thread, int64_t entered_at, uint64_t ready_at, int64_t now) {
  HomeState& own = thread.waits.home;
  const int64_t waited = now - std::max<int64_t>(std::min<uint64_t>(ready_at, now), entered_at);
  const auto delay = std::max<int64_t>({waited, (entered_at - own.turn_began_at) / 4, 0});
  own.turn_began_at = now;
  ++own.turns;
  if (static_cast<uint64_t>(delay) >= kLateTurn || own.lateness > 0 || now >= own.review_at)
    review_home(thread, delay);
}

// For the calling thread. Both ends of a connection give the same `number`.
void take_seat(Thread& thread, uint64_t number);
void leave_seat(Thread& thread);

// Before a call that reads or sets an affinity or a policy, or starts a thread, a child or a program.
void leave_home();

// In the child of a fork.
void forget_home();

}  // namespace nearwire::guest
