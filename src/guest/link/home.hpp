// Moves the threads that wait for rings to the process's home (protocol/wire/home.hpp), and away again.
//
// A thread at home has the home as its affinity. It also has the policy SCHED_BATCH, so that it lets the
// thread that woke it finish its turn, and a short slice, so that it holds up nobody with a long one. A turn
// is the work from the end of one wait to the start of the next.
//
// A thread moves only itself in, between two turns. It steps out as soon as one turn starts late or has run
// long, unless the host is too full for that to help. So a burst spreads as its turns begin, with no agent.
//
// Any thread can release them all, which is called leaving. The process leaves
//
// - when several of its threads use rings, and have nearly filled the home since the last review;
// - when its home changes, or its agent falls silent; and
// - before any call that could see an affinity or a policy, or pass them on, so the program never meets a
//   home. If the call concerns only its own thread, just that one steps out.
//
// A new thread is free, unless the process keeps starting threads that go on to use rings, as for each call
// that it makes. Those share their parent's home.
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

// A turn is late if its bytes waited this long for it. Ordinary queues reach a shorter limit, and the moves
// then cost more than the waits.
inline constexpr int64_t kLateTurn = to_ticks(kMillisecond);
inline constexpr int64_t kLongTurn = 3 * kLateTurn;

// NEARWIRE_HOMES=0 clears this. The process then takes no home and no seat, so it pays for waking idle cores
// and never queues beside one. See journal/homes-that-give-way.md.
[[gnu::visibility("hidden")]] inline bool placement_is_allowed = true;

// `delay` is the ticks of a late or long turn, and otherwise 0.
void review_home(Thread& thread, int64_t delay);

// At the end of a wait for rings. The wait was entered at `entered_at`, and the oldest bytes that it found
// arrived at `ready_at`. All three are ticks of the guest's clock.
inline void begin_turn(Thread& thread, int64_t entered_at, uint64_t ready_at, int64_t now) {
  HomeState& own = thread.waits.home;
  const int64_t age = now - static_cast<int64_t>(std::min<uint64_t>(ready_at, now));
  const int64_t long_turn = entered_at - std::exchange(own.turn_began_at, now);
  ++own.turns;
  if (age < kLateTurn && long_turn < kLongTurn && now < own.review_at) return;
  // One of a pool's threads also sleeps elsewhere between its waits, so its turns' lengths say nothing.
  const int64_t waited = own.has_company ? age : std::min(age, now - entered_at);
  const bool was_long = long_turn >= kLongTurn && !own.has_company;
  review_home(thread, was_long ? long_turn : waited >= kLateTurn ? waited : 0);
}

// When a thread of a process with several wakes a peer. A pool's worker may write and never wait for a ring.
inline void note_waking(Thread& thread) {
  constexpr uint8_t kBetweenLooks = 4;
  HomeState& own = thread.waits.home;
  if (thread.waits.held.is_event_loop || thread.in_vfork || ++own.wakings <= kBetweenLooks) return;
  own.wakings = 0;
  const auto now = static_cast<int64_t>(ticks_now());
  if (now < own.review_at) return;
  own.turn_began_at = now;
  review_home(thread, 0);
}

// Before a wait that must not move the thread in.
inline void stay_free(Thread& thread) {
  thread.waits.home.review_at = INT64_MAX;
}

// For the calling thread. Both ends of a connection give the same `number`.
void take_seat(Thread& thread, uint64_t number);
void leave_seat(Thread& thread);

// Before a call that reads or sets an affinity or a policy, or starts a child or a program.
void leave_home();
// Before one that reads only the calling thread's. The others stay.
void step_out();
// For a process that lacks an agent, and may have no rings left to wait for.
void leave_home_if_agent_is_silent();

// Before the call that starts a thread, and then in each of the two before it runs the program.
void before_new_thread(Thread& parent, Thread& child);
void after_new_thread(const Thread& parent, Thread& child, int id);
void in_new_thread(Thread& thread);

// In the child of a fork.
void forget_home();

}  // namespace nearwire::guest
