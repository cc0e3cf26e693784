#include "agent/local/last_release.hpp"

#include <span>

#include "agent/channels/waking.hpp"
#include "agent/local/loans.hpp"
#include "agent/processes/residents.hpp"
#include "protocol/wire/mailbox.hpp"

namespace nearwire::agent::last_release {
namespace {

using channel::Atomic;

// The words of that layout that a seal touches.
struct Layout {
  static constexpr uint32_t kSlots = 448;
  static constexpr uint32_t kEarlySlots = 8;

  struct Ring {
    Atomic<uint64_t> tail;
    std::array<uint32_t, 4> other;
    Atomic<uint32_t> consumed;
    Atomic<uint32_t> sleeping;
  };
  struct Tenancy {
    Atomic<uint32_t> state;
    Atomic<int32_t> descriptor;
    uint64_t cookie;
    uint64_t other;
  };

  uint32_t version;
  Atomic<uint32_t> state;
  std::array<std::byte, 2288> other;
  std::array<std::array<Tenancy, 2>, kEarlySlots> early;
  alignas(64) std::array<std::array<Ring, 2>, kSlots> rings;
  std::array<std::array<Tenancy, 2>, kSlots - kEarlySlots> later;

  auto& ends(uint32_t slot) { return slot < kEarlySlots ? early[slot] : later[slot - kEarlySlots]; }
};

// What today's code does to those words.
using Today = channel::Tenancy;
static_assert(Today::kLeft == 2 && Today::kLingerBegun == 4 && Today::kLingerDone == 8 &&
              Today::kLingerFailed == 32 && Today::kDrained == 64 && Today::kAnswersForUnread == 128 &&
              Today::kLingerWanted == 1 << 15 && channel::Ring::kNudged == 1U << 31);
static_assert(offsetof(wire::Mailbox, notices) == 4 && offsetof(wire::Mailbox, bell_descriptor) == 8 &&
              wire::Mailbox::kSeals == 2 && wire::Mailbox::kHungUp == 4);

}  // namespace

std::optional<bool> seal_channel(const Process& process, const ChannelName& name, int file) {
  constexpr uint32_t kSealed = 1;
  constexpr uint32_t kFirstSideDied = 2;
  const auto memory = map_foreign_memfd<Layout>(file);
  if (!memory) return std::nullopt;
  uint32_t slots = 0;
  while (slots < Layout::kSlots && memory->ends(slots)[0].cookie != 0) ++slots;
  const bool was_open = (memory->state.load() & kSealed) == 0;
  std::vector<SlotEnd> unread;
  for (const int side : {0, 1}) {
    if (was_open && slots > 0 && !locate(name.pids[side])) memory->state.fetch_or(kFirstSideDied << side);
    for (uint32_t slot = 0; slot < slots; ++slot) {
      Layout::Ring& ring = memory->rings[slot][side];
      const uint64_t tail = ring.tail.fetch_or(uint64_t{1} << 63);
      if (name.pids[side] != process.pid()) continue;
      Layout::Tenancy& end = memory->ends(slot)[side];
      const SlotEnd reader{&end.state, &end.descriptor, end.cookie};
      const bool must_reset = ((tail - ring.consumed.load()) & 0x7fff'ffff) != 0 ||
                              (end.state.load() & Today::kLingerWanted) != 0;
      must_reset ? add_reader(unread, reader) : end_loan(reader);
    }
  }
  reset_on_close(process, unread);
  memory->state.fetch_or(kSealed);
  for (auto& both : std::span(memory->rings).first(slots)) {
    for (Layout::Ring& ring : both) wake_sleepers(ring.sleeping);
  }
  return was_open;
}

}  // namespace nearwire::agent::last_release
