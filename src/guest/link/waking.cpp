#include "guest/link/waking.hpp"

#include <algorithm>
#include <span>
#include <utility>

namespace nearwire::guest {
namespace {

// A turn that goes on for longer rings its bells at its next write, so that its readers can start.
constexpr int64_t kUsualHold = 100 * kMicrosecond;
// A hold that lasts this long was a mistake: the thread went on to compute, or lost its core.
constexpr int64_t kOverrun = 5 * kUsualHold;

// A writer holds nothing else that keeps the descriptor open.
[[gnu::hot]] void ring_their_bell(Mapping& mapping) {
  const Locked locked(mapping.their_bell_lock);
  ring_bell(mapping.their_bell);
}

// Returns true if the sleeper wants the bell.
bool wake_futex(channel::Ring& ring) {
  const uint32_t sleeping = ring.sleeping.load() != 0 ? ring.sleeping.exchange(0) : 0;
  if ((sleeping & kSleepsOnFutex) != 0) sys(SYS_futex, &ring.sleeping, FUTEX_WAKE, INT32_MAX);
  return (sleeping & kSleepsOnBell) != 0;
}

// The same, but the request stays.
bool nudge_futex(channel::Ring& ring) {
  const uint32_t sleeping = ring.sleeping.load() != 0 ? ring.sleeping.fetch_or(channel::Ring::kNudged) : 0;
  if ((sleeping & kSleepsOnFutex) != 0) sys(SYS_futex, &ring.sleeping, FUTEX_WAKE, INT32_MAX);
  return (sleeping & kSleepsOnBell) != 0;
}

bool claim_bell(channel::Doorbell& doorbell) {
  return doorbell.wanted.load() != 0 && doorbell.wanted.exchange(0) != 0;
}

bool hold_bell(Thread& thread, const Mapping& mapping) {
  HeldBells& held = thread.waits.held;
  if (!held.is_event_loop || mapping.their_doorbell().wanted.load() != static_cast<uint8_t>(Want::kBellSoon))
    return false;
  const int64_t now = rough_now();
  if (held.count == HeldBells::kMost || (held.count > 0 && now - held.since > kUsualHold))
    flush_wakes(thread);
  if (!held.overruns.allows(now)) return false;
  const auto index = static_cast<uint16_t>(index_of(mapping));
  if (std::find(held.mappings, held.mappings + held.count, index) != held.mappings + held.count) return true;
  if (held.count == 0) held.since = now;
  held.mappings[held.count++] = index;
  owe_wakes(thread);
  return true;
}

}  // namespace

[[gnu::hot]] void wake_peer(Mapping& mapping, channel::Ring& outgoing) {
  Thread& thread = front::this_thread();
  thread.waits.has_woken_peer = true;
  if (wake_futex(outgoing) || (!hold_bell(thread, mapping) && claim_bell(mapping.their_doorbell())))
    ring_their_bell(mapping);
}

void notify_own_side(Mapping& mapping, uint32_t slot, channel::Ring& incoming) {
  channel::mark_ready(mapping.doorbell(), slot);
  if (wake_futex(incoming) || claim_bell(mapping.doorbell())) ring_bell(mapping.bell);
}

void notify_without_claims(Mapping& mapping, uint32_t slot, channel::Ring& incoming,
                           channel::Ring& outgoing) {
  channel::mark_ready(mapping.their_doorbell(), slot);
  channel::mark_ready(mapping.doorbell(), slot);
  if (nudge_futex(outgoing) || mapping.their_doorbell().wanted.load() != 0) ring_their_bell(mapping);
  if (nudge_futex(incoming) || mapping.doorbell().wanted.load() != 0) ring_bell(mapping.bell);
}

[[gnu::hot]] void flush_wakes(Thread& thread) {
  HeldBells& held = thread.waits.held;
  thread.owes_wakes = false;
  if (held.count == 0) return;
  const int64_t now = rough_now();
  held.overruns.record(now - held.since < kOverrun, now);
  for (const uint16_t index : std::span(held.mappings, std::exchange(held.count, 0))) {
    if (claim_bell(mappings[index].their_doorbell())) ring_their_bell(mappings[index]);
  }
}

}  // namespace nearwire::guest
