// The guest's wake-ups. The protocol is in protocol/channel/waking.hpp.
//
// A woken reader often takes its writer's core, in the middle of the writer's turn. So an event loop may hold
// a bell: it rings when the loop next waits, or makes any call that may block. It holds one only for a reader
// that has promised to wake by itself within kLongestHold. So that bound holds whatever the writer goes on to
// do, even if it is stopped.
#pragma once

#include "guest/link/mapping.hpp"
#include "protocol/channel/waking.hpp"

namespace nearwire::guest {

// When the oldest of the ring's unread bytes were written, by this process's clock.
inline uint64_t stamp_of(const channel::Ring& ring) {
  return from_counter(ring.stamp.load());
}

using channel::Asker;
using channel::fence;
using channel::Want;

inline constexpr int64_t kLongestHold = 4 * kMillisecond;

// Wakes every thread that sleeps on the ring's futex.
void wake_futex(channel::Ring& ring);

// The rare half of `notify`.
void wake_peer(Mapping& mapping, channel::Doorbell& doorbell, channel::Ring& outgoing);

// Tells that desk of the other side that a slot has news.
inline void notify(Mapping& mapping, uint32_t desk, uint32_t slot, channel::Ring& outgoing) {
  channel::Doorbell& doorbell = mapping.their_doorbell(desk);
  if (channel::announce(doorbell, slot, outgoing)) wake_peer(mapping, doorbell, outgoing);
}

// The same for the other side and for this side's own threads, whichever way they sleep. It holds no bell.
void notify_both_sides(Mapping& mapping, uint32_t slot, channel::Requests requests);

// Rings the bells that the thread holds.
void flush_wakes(Thread& thread);

}  // namespace nearwire::guest
