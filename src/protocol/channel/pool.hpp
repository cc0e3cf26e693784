// A channel's chunks, which both sides take and give back without a lock. The lowest free chunks go first, so
// the same few stay in the cache, and the highest blocks fall idle for the agent to reclaim.
#pragma once

#include "protocol/channel/layout.hpp"

namespace nearwire::channel {

inline constexpr uint32_t kMaxRecordBytes = kBlockBytes - sizeof(RecordHeader);

inline constexpr uint32_t kNoChunk = ~0U;

// Consecutive chunks of one block.
struct Extent {
  uint32_t first;
  uint32_t chunks;

  // NOLINTNEXTLINE(clang-analyzer-core.UndefinedBinaryOperatorResult): a record takes 1 to 64 chunks
  [[nodiscard]] uint64_t bits() const { return (~uint64_t{0} >> (64 - chunks)) << (first % kChunksPerBlock); }
};

inline uint32_t chunks_for(uint32_t record_length) {
  return (record_length + uint32_t{sizeof(RecordHeader)} + kChunkBytes - 1) / kChunkBytes;
}

inline unsigned char* record_at(Channel& channel, uint32_t chunk) {
  return &channel.pool[0][0] + size_t{chunk} * kChunkBytes;
}

// The bits of `free` at which a record of so many chunks may start.
inline uint64_t record_starts(uint64_t free, uint32_t chunks) {
  if (chunks == 1) return free;
  // Each round doubles the length of the runs that are known, and the last makes up the rest.
  uint32_t known = 1;
  for (; 2 * known < chunks; known *= 2) free &= free >> known;
  free &= free >> (chunks - known);
  // A record of over a page does not start a page if it has the choice. Its bytes would be 8 further in than
  // a page-aligned buffer's, which halves the speed of `rep movsb` on AMD.
  constexpr uint32_t kChunksPerPage = 4096 / kChunkBytes;
  constexpr uint64_t kPageStarts = ~uint64_t{0} / ((1U << kChunksPerPage) - 1);
  return chunks > kChunksPerPage && chunks < kChunksPerBlock ? free & ~kPageStarts : free;
}

// One try. Returns the first chunk taken, or kNoChunk if the block has no room, or if another writer or a
// reader got in between.
inline uint32_t take_from_block(Channel& channel, uint32_t block, uint32_t chunks) {
  const uint64_t free = channel.free_chunks[block].load();
  const uint64_t starts = record_starts(free, chunks);
  if (starts == 0) return kNoChunk;
  const uint32_t first = __builtin_ctzll(starts);
  const uint64_t rest = chunks == 1 ? free & (free - 1) : free ^ Extent { first, chunks }.bits();
  if (!channel.free_chunks[block].replace(free, rest)) return kNoChunk;
  if (channel.header.blocks_used.load() <= block) channel.header.blocks_used.store_release(block + 1);
  return block * kChunksPerBlock + first;
}

// The same for the first `blocks`. Gives up on a word that keeps changing, so that the other side cannot keep
// it here.
[[gnu::noinline]] inline uint32_t take_chunks(Channel& channel, uint32_t chunks, uint32_t blocks) {
  constexpr int kTries = 8;
  const uint32_t limit = channel.header.block_limit.load();
  for (uint32_t block = 0; block < limit && block < blocks; ++block) {
    for (int tries = 0; tries < kTries; ++tries) {
      const uint64_t free = channel.free_chunks[block].load();
      if (free == 0 || (chunks == kChunksPerBlock ? ~free != 0 : record_starts(free, chunks) == 0)) break;
      if (const uint32_t first = take_from_block(channel, block, chunks); first != kNoChunk) return first;
    }
  }
  return kNoChunk;
}

inline void give_back(Channel& channel, Extent extent) {
  channel.free_chunks[extent.first / kChunksPerBlock].fetch_or(extent.bits());
}

// One side's private view of a channel, which all its readers and writers share.
struct View {
  Channel* channel = nullptr;
  // How much of the pool is mapped, from 1 to kBlocks. A chunk past that is nonsense, and is never taken.
  Atomic<uint32_t> mapped_blocks;
};

// A pool that has had to give out its last quarter should grow before a writer finds it empty.
inline bool is_near_end_of_pool(const Channel& channel, uint32_t chunk) {
  const uint32_t block = chunk / kChunksPerBlock;
  return block > 0 && 4 * (block + 1) > 3 * channel.header.block_limit.load();
}

// A mesh has smaller bursts on every channel, and would take too much memory if each pool grew to hold them.
inline constexpr uint32_t kLargeBurstBytes = 256 << 10;

// How many shortages a burst counts for if `lacking` of its bytes find no room. A pool's price rises with the
// square of its size, so a large burst's count does too. Otherwise none could buy a pool as large as itself.
inline uint32_t weight_of_burst(uint32_t lacking) {
  const uint32_t excess = lacking > kLargeBurstBytes ? (lacking - kLargeBurstBytes) / 8192 : 0;
  return lacking / 8192 + excess * excess / 3;
}

// For a record that took from the pool's last quarter, or a burst of which `lacking` bytes found no room. Its
// earlier writes have noted `noted` of those. True if the writer should send Grow.
inline bool note_shortage(Channel& channel, uint32_t lacking, uint32_t noted) {
  if (lacking > kLargeBurstBytes) {
    const uint32_t blocks = channel.header.block_limit.load() + lacking / kBlockBytes + 1;
    if (blocks > channel.demand.burst_blocks.load()) channel.demand.burst_blocks.store(blocks);
  }
  const uint32_t weight = 1 + weight_of_burst(lacking) - weight_of_burst(noted);
  return channel.demand.shortages.fetch_add(weight) + weight >= channel.demand.price.load() &&
         channel.header.starved.load() == 0 && channel.header.block_limit.load() < kBlocks;
}

}  // namespace nearwire::channel
