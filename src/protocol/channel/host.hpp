// What the agent does to a channel. None of it waits for a guest or trusts what it reads.
#pragma once

#include "protocol/channel/layout.hpp"

namespace nearwire::channel {

inline constexpr uint64_t kWholeBlock = ~uint64_t{0};

// Makes chunks that were not granted available to writers. The caller keeps `block_limit` above their block.
inline void grant_chunks(Channel& channel, uint32_t block, uint64_t chunks) {
  channel.free_chunks[block].fetch_or(chunks);
}

// Takes all of a block's granted chunks back if none of them is in use. Its pages may then be punched out.
inline bool reclaim_chunks(Channel& channel, uint32_t block, uint64_t granted) {
  return channel.free_chunks[block].compare_exchange(granted, 0);
}

// Slots are given out from the lowest, and each keeps a cookie for good.
template <typename Layout>
uint32_t slots_ever_given(Layout& channel) {
  uint32_t slots = 0;
  while (slots < kSlots && channel.tenancy(slots, 0).cookie != 0) ++slots;
  return slots;
}

inline bool slot_is_vacated(const Channel& channel, uint32_t slot) {
  return (channel.tenancy(slot, 0).state.load() & channel.tenancy(slot, 1).state.load() & Tenancy::kLeft) !=
         0;
}

// Prepares a new or vacated slot, apart from its tenancies' descriptors and cookies.
inline void reset_slot(Channel& channel, uint32_t slot) {
  channel.slots[slot] = Slot{};
  for (uint32_t side = 0; side < 2; ++side) channel.tenancy(slot, side).state.store(0);
}

// Ends a ring for good, and returns how many of its bytes are unread. Guests seal with this too.
inline uint32_t seal(Ring& ring) {
  const Tail tail{ring.tail.fetch_or(Tail::kSealed)};
  return distance(ring.consumed.load(), tail.written());
}

}  // namespace nearwire::channel
