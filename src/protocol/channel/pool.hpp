// A channel's chunks, which both sides take and give back without a lock. The lowest free chunks go first, so
// the same few stay in the cache, and the highest blocks fall idle for the agent to reclaim.
#pragma once

#include "protocol/channel/layout.hpp"

namespace nearwire::channel {

inline constexpr uint32_t kMaxRecordBytes = kBlockBytes - sizeof(RecordHeader);

inline constexpr uint32_t kSmallRecordChunks = 4;
inline constexpr uint32_t kSmallRecordBytes = kSmallRecordChunks * kChunkBytes;

// Consecutive chunks of one block.
struct Extent {
  uint32_t first = 0;
  uint32_t chunks = 0;

  // NOLINTNEXTLINE(clang-analyzer-core.UndefinedBinaryOperatorResult): a record takes 1 to 64 chunks
  [[nodiscard]] uint64_t bits() const { return (~uint64_t{0} >> (64 - chunks)) << (first % kChunksPerBlock); }
};

inline uint32_t chunks_for(uint32_t record_length) {
  return (record_length + sizeof(RecordHeader) + kChunkBytes - 1) / kChunkBytes;
}

inline unsigned char* record_at(Channel& channel, uint32_t chunk) {
  return &channel.pool[0][0] + size_t{chunk} * kChunkBytes;
}

// The bits of `free` at which `chunks` set bits in a row begin.
inline uint64_t run_starts(uint64_t free, uint32_t chunks) {
  for (uint32_t have = 1; have < chunks && free != 0;) {
    const uint32_t shift = have < chunks - have ? have : chunks - have;
    free &= free >> shift;
    have += shift;
  }
  return free;
}

// Where a record of so many chunks may start. One of over a page does not start a page if it has the choice:
// its bytes would be 8 further in than a page-aligned buffer's, which halves the speed of `rep movsb` on AMD.
inline uint64_t good_starts(uint32_t chunks) {
  constexpr uint32_t kChunksPerPage = 4096 / kChunkBytes;
  constexpr uint64_t kPageStarts = ~uint64_t{0} / ((1U << kChunksPerPage) - 1);
  return chunks > kChunksPerPage && chunks < kChunksPerBlock ? ~kPageStarts : ~uint64_t{0};
}

// Returns an empty extent if the first `blocks` have no room. Gives up on a word that keeps changing, so that
// the other side cannot keep it here.
inline Extent take_chunks(Channel& channel, uint32_t chunks, uint32_t blocks) {
  constexpr int kTries = 8;
  const uint32_t limit = channel.header.block_limit.load();
  for (uint32_t block = 0; block < limit && block < blocks; ++block) {
    uint64_t free = channel.free_chunks[block].load();
    for (int tries = 0; tries < kTries; ++tries) {
      const uint64_t starts = run_starts(free, chunks) & good_starts(chunks);
      if (starts == 0) break;
      const Extent extent{block * kChunksPerBlock + __builtin_ctzll(starts), chunks};
      if (!channel.free_chunks[block].compare_exchange(free, free & ~extent.bits())) continue;
      if (channel.header.blocks_used.load() <= block) channel.header.blocks_used.store_release(block + 1);
      return extent;
    }
  }
  return {};
}

inline void give_back(Channel& channel, Extent extent) {
  channel.free_chunks[extent.first / kChunksPerBlock].fetch_or(extent.bits());
}

// One side's hold on the last small record that it read. Its next write of that size reuses the chunks, so an
// exchange of small messages never touches the free map, whose cache line would cross between cores twice a
// message. Private memory, which that side's threads share.
class Spare {
 public:
  void keep_or_give_back(Channel& channel, Extent extent) {
    uint32_t none = 0;
    const bool worth_keeping =
        extent.chunks <= kSmallRecordChunks && extent.first < kChunksPerBlock && packed_.load() == none;
    if (!worth_keeping || !packed_.compare_exchange(none, extent.first << 8 | extent.chunks))
      give_back(channel, extent);
  }

  // Empty unless it has just that many.
  Extent take(Channel& channel, uint32_t chunks) {
    const Extent extent = take();
    if (extent.chunks == chunks || extent.chunks == 0) return extent;
    give_back(channel, extent);
    return {};
  }

  // Before a sleep, so that the agent can reclaim the block.
  void release(Channel& channel) { take(channel, 0); }

 private:
  Extent take() {
    const uint32_t packed = packed_.load() == 0 ? 0 : packed_.exchange(0);
    return {packed >> 8, packed & 0xff};
  }

  PrivateAtomic<uint32_t> packed_;
};

// One side's private view of a channel, which all its readers and writers share.
struct View {
  Channel* channel = nullptr;
  Spare spare;
  // How much of the pool is mapped, up to kBlocks. A chunk past that is nonsense, and is never taken.
  Atomic<uint32_t> mapped_blocks;
};

// A pool that has had to give out its last quarter should grow before a writer finds it empty.
inline bool is_near_end_of_pool(const Channel& channel, Extent taken) {
  const uint32_t block = taken.first / kChunksPerBlock;
  return block > 0 && 4 * (block + 1) > 3 * channel.header.block_limit.load();
}

}  // namespace nearwire::channel
