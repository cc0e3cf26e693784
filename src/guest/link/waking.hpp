// How a writer wakes its reader.
//
// A reader says how it wants to be woken, looks at its rings once more, and sleeps. A writer changes a ring,
// and then looks at what the reader has said. There are two places in which to say it:
//
//   Ring::sleeping     for one ring. The sleeper is on that word's futex, or waits for the channel's bell.
//   Doorbell::wanted   for every ring of the channel. The sleeper waits for the channel's bell.
//
// Whoever clears such a word makes the wake-up, so one sleep costs its writers one system call each at most.
//
// A woken reader often takes its writer's core, in the middle of the writer's turn. So an event loop may hold
// a bell: it rings when the loop next waits, or makes any call that may block. It holds one only for a reader
// that has promised to wake by itself within kLongestHold. So that bound holds whatever the writer goes on to
// do, even if it is stopped.
#pragma once

#include "guest/link/mapping.hpp"

namespace nearwire::guest {

// The bits of Ring::sleeping. The others tell sleepers apart.
inline constexpr uint32_t kSleepsOnFutex = 1;
inline constexpr uint32_t kSleepsOnBell = 2;

// The values of each byte of Doorbell::wanted.
enum class Want : uint8_t { kNothing, kBellAtOnce, kBellSoon };

// Doorbell::wanted has a byte for the first epoll set that listens to the channel, which may therefore take
// its request back. Every other sleeper shares the next byte.
enum class Asker : uint8_t { kFirstSet, kOther };

inline constexpr int64_t kLongestHold = 4 * kMillisecond;

// Keeps later loads after earlier stores.
inline void fence() {
  __atomic_thread_fence(__ATOMIC_SEQ_CST);
}

// The caller needs a fence between this and its last look at the rings.
inline void want(channel::Doorbell& doorbell, Asker asker, Want wanted) {
  __atomic_store_n(reinterpret_cast<uint8_t*>(&doorbell.wanted) + static_cast<int>(asker),
                   static_cast<uint8_t>(wanted), __ATOMIC_RELEASE);
}

// The rare half of `notify`.
void wake_peer(Mapping& mapping, channel::Ring& outgoing);

// Tells the other side that a slot has news.
inline void notify(Mapping& mapping, uint32_t slot, channel::Ring& outgoing) {
  channel::Doorbell& doorbell = mapping.their_doorbell();
  channel::mark_ready(doorbell, slot);
  if ((outgoing.sleeping.load() | doorbell.wanted.load()) != 0) wake_peer(mapping, outgoing);
}

// The same for this side's own threads, whichever way they sleep, and for those of a process that shares it.
void notify_own_side(Mapping& mapping, uint32_t slot, channel::Ring& incoming);

// Wakes both sides of a sealed slot, and leaves their requests standing. No agent hears of a child's death,
// so one that was killed between claiming a request and waking would leave that sleeper asleep for good.
void notify_without_claims(Mapping& mapping, uint32_t slot, channel::Ring& incoming, channel::Ring& outgoing);

// Rings the bells that the thread holds.
void flush_wakes(Thread& thread);

}  // namespace nearwire::guest
