// As much of the shared memory of release 0.2.0 as it takes to seal it. That release's worker seals its own
// channels when it is reloaded, but leaves them open if it is killed once the new program is on disk.
#pragma once

#include <cstddef>

#include "protocol/channel/atomic.hpp"
#include "protocol/wire/mailbox.hpp"

namespace nearwire::agent::release_0_2 {

using channel::Atomic;

inline constexpr uint32_t kVersion = 2;  // of both its layout and its messages
inline constexpr uint32_t kSlots = 448;

// The bits of `tail`, `state` and `Tenancy::state` that sealing uses mean what they mean today.
struct Layout {
  struct Ring {
    Atomic<uint64_t> tail;
    uint64_t tcp_counts[2];
    Atomic<uint32_t> consumed;
    Atomic<uint32_t> sleeping;
  };
  struct Tenancy {
    Atomic<uint32_t> state;
    Atomic<int32_t> descriptor;
    uint64_t cookie;
  };

  struct alignas(64) {
    uint32_t layout_version;
    Atomic<uint32_t> state;
  } header;
  uint64_t doorbells_and_free_map[2 * 8 + 256];
  struct {
    Ring ring[2];
  } slots[kSlots];
  Tenancy tenancies[kSlots][2];

  Tenancy& tenancy(uint32_t slot, uint32_t side) { return tenancies[slot][side]; }
};
static_assert(offsetof(Layout, slots) == 2240 && offsetof(Layout, tenancies) == 30912);

// Ends a ring for good, and returns how many of its bytes are unread.
inline uint32_t seal(Layout::Ring& ring) {
  return static_cast<uint32_t>(ring.tail.fetch_or(uint64_t{1} << 63)) - ring.consumed.load();
}

// Its mailbox begins as today's does.
static_assert(offsetof(wire::Mailbox, notices) == 4 && offsetof(wire::Mailbox, bell_descriptor) == 8);
static_assert(wire::Mailbox::kSeals == 2 && wire::Mailbox::kHungUp == 4);

}  // namespace nearwire::agent::release_0_2
