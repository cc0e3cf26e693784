#include "guest/link/waking.hpp"
#include "guest/link/hang_up.hpp"
#include "guest/link/home.hpp"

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
[[gnu::hot]] void ring_their_bell(Mapping& mapping, uint32_t desk) {
  if (mapping.joins_two_kernels) return mapping.device_bell.ring();
  mapping.with_their_bell(desk, [](int bell) { ring_bell(bell); });
}

void ring_own_bell(const Mapping& mapping) {
  constexpr uint64_t kOne = 1;
  if (!mapping.joins_two_kernels) return ring_bell(mapping.bell);
  sys(SYS_write, mapping.bell, &kOne, sizeof kOne);
}

uint32_t desk_of(const channel::Channel& shared, const channel::Doorbell& doorbell) {
  constexpr long kBytes = 2 * sizeof doorbell;
  const long later = word(&doorbell) - word(shared.later_doorbells);
  return later < 0 ? (word(&doorbell) - word(shared.doorbell)) / kBytes
                   : channel::Channel::kEarlyDesks + later / kBytes;
}

uint32_t ringer_at(const Mapping& mapping) {
  return thread_number() * channel::kDesks + mapping.desk + 1;
}

static_assert(kMaxMappings * channel::kDesks <= 1 << 16, "HeldBells has both in 16 bits");

bool hold_bell(Thread& thread, const Mapping& mapping, uint32_t desk) {
  HeldBells& held = thread.waits.held;
  if (!held.is_event_loop ||
      mapping.their_doorbell(desk).wanted.load() != static_cast<uint8_t>(Want::kBellSoon))
    return false;
  const int64_t now = rough_now();
  if (held.count == HeldBells::kMost || (held.count > 0 && now - held.since > kUsualHold))
    flush_wakes(thread);
  if (!held.overruns.allows(now)) return false;
  const auto index = static_cast<uint16_t>(index_of(mapping) * channel::kDesks + desk);
  if (std::find(held.mappings, held.mappings + held.count, index) != held.mappings + held.count) return true;
  if (held.count == 0) held.since = now;
  held.mappings[held.count++] = index;
  owe_wakes(thread);
  return true;
}

// What channel::wake does to one side of a channel.
struct Waker {
  void wake_futex(channel::Ring& ring) const {
    if (!is_for_peer || !mapping.joins_two_kernels) return guest::wake_futex(ring);
    if (holder == nullptr || mapping.shared->is_relay_due[1 - mapping.side].exchange(1) == 0)
      mapping.device_bell.ring();
  }
  void ring_bell() const { is_for_peer ? ring_their_bell(mapping, desk) : ring_own_bell(mapping); }
  [[nodiscard]] bool hold_bell() const {
    return holder != nullptr && guest::hold_bell(*holder, mapping, desk);
  }

  Mapping& mapping;
  uint32_t desk;  // the peer's
  bool is_for_peer;
  Thread* holder;  // the thread that may hold the bell, or null
};

}  // namespace

void wake_futex(channel::Ring& ring) {
  sys(SYS_futex, &ring.sleeping, FUTEX_WAKE | ring_futex_flags, INT32_MAX);
}

[[gnu::hot]] void wake_peer(Mapping& mapping, channel::Doorbell& doorbell, channel::Ring& outgoing) {
  const uint32_t desk = desk_of(*mapping.shared, doorbell);
  Thread& thread = front::this_thread();
  thread.waits.has_woken_peer = true;
  if (*channel::single_threaded == 0) note_waking(thread);
  channel::wake(doorbell, outgoing, channel::Requests::kClaim, Waker{mapping, desk, true, &thread},
                ringer_at(mapping));
}

void notify_both_sides(Mapping& mapping, uint32_t slot, channel::Requests requests) {
  const uint32_t desk = mapping.peers_desk_in(slot);
  for (const bool is_peer : {true, false}) {
    channel::Doorbell& doorbell = is_peer ? mapping.their_doorbell(desk) : mapping.doorbell();
    channel::Ring& ring = mapping.shared->slots[slot].ring[is_peer ? 1 - mapping.side : mapping.side];
    if (channel::announce(doorbell, slot, ring))
      channel::wake(doorbell, ring, requests, Waker{mapping, desk, is_peer, nullptr}, ringer_at(mapping));
  }
}

[[gnu::hot]] void flush_wakes(Thread& thread) {
  HeldBells& held = thread.waits.held;
  thread.owes_wakes = false;
  if (held.count == 0) return;
  const int64_t now = rough_now();
  held.overruns.record(now - held.since < kOverrun, now);
  for (const uint16_t index : std::span(held.mappings, std::exchange(held.count, 0))) {
    Mapping& mapping = mappings[index / channel::kDesks];
    channel::Doorbell& doorbell = mapping.their_doorbell(index % channel::kDesks);
    if (!channel::bell_is_wanted(doorbell, channel::Requests::kClaim, ringer_at(mapping))) continue;
    ring_their_bell(mapping, index % channel::kDesks);
    channel::note_rung(doorbell, ringer_at(mapping));
  }
}

}  // namespace nearwire::guest
