// What the agent does to a channel. None of it waits for a guest or trusts what it reads.
#pragma once

#include "protocol/channel/reader.hpp"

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

// Slots are taken from the lowest, and each keeps its cell's token or its cookie for good.
template <typename Layout>
uint32_t slots_ever_given(Layout& channel) {
  uint32_t slots = 0;
  if (channel.cell(0).load() != 0) {
    while (slots < kSlots && channel.cell(slots).load() != 0) ++slots;
  } else {
    while (slots < kSlots && channel.end(slots, 0).cookie != 0) ++slots;
  }
  return slots;
}

inline bool slot_is_vacated(const Channel& channel, uint32_t slot) {
  return channel.end(slot, 0).has_left() && channel.end(slot, 1).has_left();
}

// Prepares a new or vacated slot, apart from what names its ends' sockets.
inline void reset_slot(const View& view, uint32_t slot) {
  Channel& channel = *view.channel;
  for (Ring& ring : channel.slots[slot].ring) free_unread(view, ring);  // if both ends left at once
  channel.slots[slot] = Slot{};
  for (uint32_t side = 0; side < 2; ++side) {
    End& end = channel.end(slot, side);
    for (auto* flag : {&end.awaits_room, &end.has_dialled, &end.has_ended, &end.taken_error})
      flag->store_release(0);
    end.ended_at.store_release(0);
    end.shared_inode.store_release(0);
    end.run_word.store_release(0);
    end.ending.store_release(Ending::kPlain);
    end.fate.store_release(Fate::kUnjudged);
    end.hold.store(Hold::kGranted);
  }
}

// Ends a ring for good, and returns how many of its bytes are unread. Guests seal with this too.
inline uint32_t seal(Ring& ring) {
  const Tail tail{ring.tail.fetch_or(Tail::kSealed)};
  return distance(ring.consumed.load(), tail.written());
}

}  // namespace nearwire::channel
