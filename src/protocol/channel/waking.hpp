// How a writer wakes its reader.
//
// A reader says how it wants to be woken, looks at its rings once more, and sleeps. A writer changes a ring,
// and then looks at what the reader has said. There are two places in which to say it:
//
//   Ring::sleeping     for one ring. The sleeper is on that word's futex, or waits for its desk's bell.
//   Doorbell::wanted   for every ring of the desk. The sleeper waits for its desk's bell.
//
// As a rule a writer claims a request by clearing it, so one sleep costs its writers one system call each at
// most. If it dies between the claim and the wake-up, the agent wakes the sleeper.
//
// Other processes write to the same desk, and must not depend on one that may be paused or killed. So a
// writer leaves its own number in the upper half of Doorbell::wanted until it has rung, and whoever finds
// that rings too. tests/model/desks.pml is a model of this.
#pragma once

#include "protocol/channel/layout.hpp"

namespace nearwire::channel {

// The bits of Ring::sleeping. The 29 from these up to Ring::kNudged tell sleepers apart.
inline constexpr uint32_t kSleepsOnFutex = 1;
inline constexpr uint32_t kSleepsOnBell = 2;

// The values of each byte of Doorbell::wanted.
enum class Want : uint8_t { kNothing, kBellAtOnce, kBellSoon };

// Doorbell::wanted has a byte for the first epoll set that listens to the channel, which may therefore take
// its request back. Every other sleeper shares the next byte.
enum class Asker : uint8_t { kFirstSet, kOther };

// Keeps later loads after earlier stores.
inline void fence() {
  __atomic_thread_fence(__ATOMIC_SEQ_CST);
}

// The caller needs a fence between this and its last look at the rings.
inline void want(Doorbell& doorbell, Asker asker, Want wanted) {
  step();
  __atomic_store_n(reinterpret_cast<uint8_t*>(&doorbell.wanted) + static_cast<int>(asker),
                   static_cast<uint8_t>(wanted), __ATOMIC_RELEASE);
}

// Returns the value on which to wait for the futex.
inline uint32_t request_wake(Ring& ring, uint32_t bits) {
  return ring.sleeping.fetch_or(bits) | bits;
}

// Tells the side that reads `ring` to look at its slot. True if the caller must go on to `wake` that side.
inline bool announce(Doorbell& doorbell, uint32_t slot, const Ring& ring) {
  Atomic<uint64_t>& word = doorbell.ready[slot / 64];
  if ((word.load() >> slot % 64 & 1) == 0) [[likely]]
    word.fetch_or(uint64_t{1} << slot % 64);
  return (ring.sleeping.load() | doorbell.wanted.load()) != 0;
}

// What a waker does with the requests that it finds. Whoever seals a slot leaves them standing for others,
// since it may be unable to honour them: a forked child can be killed unnoticed, and an agent may lack a
// bell. That is safe only for a sealed ring, because Ring::kNudged changes the word just once.
enum class Requests { kClaim, kLeave };

// Returns the requests in a ring's `sleeping`. The word changes, so a futex wait that has yet to begin fails.
inline uint32_t find_sleepers(Atomic<uint32_t>& sleeping, Requests requests) {
  if (sleeping.load() == 0) return 0;
  return requests == Requests::kClaim ? sleeping.exchange(0) : sleeping.fetch_or(Ring::kNudged);
}

// True if the caller must ring the desk's bell, and then call `note_rung`. No other thread of its side has
// the same `ringer`, which is not 0.
inline bool bell_is_wanted(Doorbell& doorbell, Requests requests, uint32_t ringer = 1) {
  if (doorbell.wanted.load() == 0) return false;
  if (requests == Requests::kClaim) doorbell.wanted.store(uint64_t{ringer} << 32);
  return true;
}

inline void note_rung(Doorbell& doorbell, uint32_t ringer) {
  step();
  __sync_bool_compare_and_swap(reinterpret_cast<uint32_t*>(&doorbell.wanted) + 1, ringer, 0);
}

// Wakes the side that reads `ring`, through `wake_futex(ring)` and `ring_bell()` of `waker`. If its
// `hold_bell()` returns true, it will see to Doorbell::wanted later.
template <typename Waker>
void wake(Doorbell& doorbell, Ring& ring, Requests requests, Waker&& waker, uint32_t ringer = 1) {
  const uint32_t sleeping = find_sleepers(ring.sleeping, requests);
  if ((sleeping & kSleepsOnFutex) != 0) waker.wake_futex(ring);
  if ((sleeping & kSleepsOnBell) != 0) return waker.ring_bell();
  if (waker.hold_bell() || !bell_is_wanted(doorbell, requests, ringer)) return;
  waker.ring_bell();
  if (requests == Requests::kClaim) note_rung(doorbell, ringer);
}

}  // namespace nearwire::channel
