#include "agent/channels/pool.hpp"

#include <fcntl.h>

#include <algorithm>

#include "protocol/channel/host.hpp"

namespace nearwire::agent {

using channel::kBlockBytes;
using channel::kBlocks;

void Pool::grant(uint32_t count, int payer) {
  demanded_ = blocks_;
  // The limit goes up first, and may then be above blocks that are not granted yet.
  const uint32_t wanted = std::min(blocks_ + count, kBlocks);
  if (memory_.header.block_limit.load() < wanted) memory_.header.block_limit.store(wanted);
  for (uint32_t block = 0; blocks_ < wanted; ++block) {
    if (!payers_[block]) grant_block(block, payer);
  }
}

void Pool::grant_block(uint32_t block, int payer) {
  payers_[block] = payer;
  claims_[payer].add(kBlockBytes);
  ++blocks_;
  channel::grant_block(memory_, block);
}

bool Pool::reclaim(uint32_t block) {
  auto& payer = payers_[block];
  if (!payer || !channel::reclaim_block(memory_, block)) return false;
  claims_[*payer].add(-int64_t{kBlockBytes});
  payer.reset();
  --blocks_;
  return true;
}

// One call for each run of blocks that are not granted, as each call flushes both guests' TLBs.
void Pool::punch(uint32_t first) {
  while (first < kBlocks) {
    uint32_t end = first;
    while (end < kBlocks && !payers_[end]) ++end;
    if (end > first) {
      fallocate(memfd_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                offsetof(channel::Channel, pool) + off_t{first} * kBlockBytes,
                off_t{end - first} * kBlockBytes);
    }
    first = end + 1;
  }
}

void Pool::publish_limit() {
  uint32_t limit = kBlocks;
  while (limit > 0 && !payers_[limit - 1]) --limit;
  memory_.header.block_limit.store(limit);
}

void Pool::release() {
  for (uint32_t block = 0; block < kBlocks; ++block) reclaim(block);
  punch(0);
}

// The blocks stay granted, so that a quiet connection's next write needs no word with the agent.
void Pool::release_idle_pages() {
  const auto before = payers_;
  release();
  touched_ = blocks_ > 0;
  for (uint32_t block = 0; block < kBlocks; ++block) {
    if (const auto payer = before[block]; payer && !payers_[block]) grant_block(block, *payer);
  }
}

bool Pool::tick(Thrift thrift) {
  channel::Header& header = memory_.header;
  const uint32_t used =
      header.blocks_used.load() == 0 ? 0 : std::min(header.blocks_used.exchange(0), kBlocks);
  std::shift_right(used_.begin(), used_.end(), 1);
  used_[0] = std::max(used, std::exchange(demanded_, 0));
  touched_ |= used != 0;

  const uint32_t peak = *std::max_element(used_.begin(), used_.begin() + thrift.hold);
  const uint32_t keep = std::max(thrift.floor, peak + peak / 2);
  bool shrunk = false;
  if (blocks_ > keep) {
    for (uint32_t block = keep; block < kBlocks; ++block) shrunk |= reclaim(block);
  }
  if (shrunk) {
    punch(keep);
    publish_limit();
  }
  if (peak == 0 && touched_) release_idle_pages();
  if (header.starved.load() != 0) header.starved.store(0);
  return touched_ || blocks_ > kFirstBlocks;
}

}  // namespace nearwire::agent
