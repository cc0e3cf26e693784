#include "agent/channels/pool.hpp"

#include <algorithm>

#include "protocol/channel/host.hpp"

namespace nearwire::agent {
namespace {

using channel::Channel;
using channel::kBlockBytes;
using channel::kBlocks;

constexpr uint32_t kSmallBlocks =
    4;  // a pool doubles up to twice this, and is never cut below it for its price
// A pool gives up a fifth after kEasyTicks with under 1/kEasyPart as many shortages as the price.
constexpr uint32_t kEasyPart = 8;
constexpr uint32_t kEasyTicks = 4;

constexpr uint64_t kSeedBits = (uint64_t{1} << Pool::kSeedChunks) - 1;
constexpr int64_t kSeedBytes = Pool::bytes_of(Pool::Floor::kSeed);

// The successor's copy of the record changes before a grant and after a reclaim. An agent that is killed in
// between then leaves a block unused, and never lets it be granted twice.

uint64_t bit_of(uint32_t block) {
  return uint64_t{1} << (block % 64);
}

void hand_over(Channel& memory, uint32_t block, uint64_t chunks = channel::kWholeBlock) {
  memory.grants.blocks[block / 64].fetch_or(bit_of(block));
  if (block == 0) memory.grants.is_seed.store(chunks == kSeedBits ? 1 : 0);
  if (memory.header.block_limit.load() <= block) memory.header.block_limit.store(block + 1);
  channel::grant_chunks(memory, block, chunks);
}

}  // namespace

void Pool::charge(int payer, int64_t bytes) {
  bytes_ += bytes;
  accounts_.payers[payer].add(bytes);
  for (Claim& limit : accounts_.limits) limit.add(bytes);
}

template <typename Job>
void Pool::change(Job job) {
  file_->pool_is_changing = true;
  errands_.add([file = file_, job = std::move(job)] {
    job(*file);
    file->pool_is_changing = false;
    file->memory().header.starved.store(0);
  });
}

// A seed is all that its pool has. So a pool that has kept a block, for the bytes in it, gets none.
auto Pool::enter_floor(Floor floor) {
  const bool as_seed = floor == Floor::kSeed;
  const uint32_t count = as_seed || is_seed_ ? (granted_.none() ? 1 : 0) : kFirstBlocks;
  std::bitset<kFirstBlocks> fresh;
  for (uint32_t block = 0; block < count; ++block) {
    if (granted_[block]) continue;
    granted_[block] = fresh[block] = true;
    payers_[block] = kFounder;
    is_seed_ = as_seed;
    charge(kFounder, as_seed ? kSeedBytes : kBlockBytes);
  }
  return [fresh, as_seed](Channel& memory) {
    for (uint32_t block = 0; block < kFirstBlocks; ++block) {
      if (fresh[block]) hand_over(memory, block, as_seed ? kSeedBits : channel::kWholeBlock);
    }
  };
}

void Pool::found(Floor floor) {
  enter_floor(floor)(file_->memory());
}

void Pool::adopt() {
  Channel& memory = file_->memory();
  for (uint32_t block = 0; block < kBlocks; ++block)
    granted_[block] = (memory.grants.blocks[block / 64].load() & bit_of(block)) != 0;
  is_seed_ = memory.grants.is_seed.load() != 0 && granted_ == BlockSet(1);
  for (uint32_t block = 0; block < kBlocks; ++block) {
    if (!granted_[block]) continue;
    // Who asked for a block is not on record, so the sides pay alike.
    payers_[block] = block < kFirstBlocks ? kFounder : block % 2;
    charge(payers_[block], is_seed_ ? kSeedBytes : kBlockBytes);
  }
  // What the pool needs is not known yet, so it keeps what it has for one hold.
  demanded_ = blocks();
  is_touched_ = true;
  memory.header.starved.store(0);
}

void Pool::grow_to(uint32_t count, int payer) {
  if (file_->pool_is_changing) return;
  demanded_ = std::max(blocks(), 1U);
  easy_ticks_ = 0;
  is_touched_ = true;
  const bool was_seed = std::exchange(is_seed_, false);
  if (was_seed) {
    charge(payers_[0], -kSeedBytes);
    granted_[0] = false;
  }
  BlockSet fresh;
  for (uint32_t block = 0, missing = count - blocks(); missing > 0 && block < count; ++block) {
    if (granted_[block]) continue;
    granted_[block] = fresh[block] = true;
    payers_[block] = payer;
    charge(payer, kBlockBytes);
    --missing;
  }
  change([fresh, was_seed](const ChannelFile& file) {
    file.fill(fresh);
    for (uint32_t block = 0; block < kBlocks; ++block) {
      if (!fresh[block]) continue;
      hand_over(file.memory(), block, block == 0 && was_seed ? ~kSeedBits : channel::kWholeBlock);
    }
  });
}

bool Pool::reclaim(uint32_t block) {
  Channel& memory = file_->memory();
  if (!granted_[block] ||
      !channel::reclaim_chunks(memory, block, is_seed_ ? kSeedBits : channel::kWholeBlock))
    return false;
  memory.grants.blocks[block / 64].fetch_and(~bit_of(block));
  granted_[block] = false;
  charge(payers_[block], std::exchange(is_seed_, false) ? -kSeedBytes : -int64_t{kBlockBytes});
  return true;
}

void Pool::publish_limit() {
  uint32_t limit = kBlocks;
  while (limit > 0 && !granted_[limit - 1]) --limit;
  file_->memory().header.block_limit.store(limit);
}

void Pool::punch_strays() {
  if (!file_->pool_is_changing)
    change([kept = granted_](const ChannelFile& file) { file.punch_all_but(kept); });
}

void Pool::release() {
  for (uint32_t block = 0; block < kBlocks; ++block) reclaim(block);
  // An idle pool that is being punched is about to get its floor back, which is in `granted_` already.
  errands_.add([file = file_, kept = granted_] { file->punch_all_but(kept); });
}

bool Pool::is_all_free() const {
  const uint64_t free = is_seed_ ? kSeedBits : channel::kWholeBlock;
  for (uint32_t block = 0, left = granted_.count(); left > 0; left -= granted_[block++] ? 1 : 0) {
    if (granted_[block] && file_->memory().free_chunks[block].load() != free) return false;
  }
  return true;
}

uint32_t Pool::next_size(uint32_t price) const {
  const uint32_t step = std::max(price == 1 ? blocks() : blocks() / 4, std::min(blocks(), kSmallBlocks));
  const uint32_t burst = file_->memory().demand.burst_blocks.load();
  return std::max(blocks() + std::max(step, 1U), std::min(burst, 4 * std::max(blocks(), kFirstBlocks)));
}

void Pool::set_price(uint32_t price) {
  file_->memory().demand.price.store(price);
  file_->memory().demand.shortages.store(0);
}

// Writers ask for more from the last quarter on. A pool must keep more than its next step would give it, or a
// steady load would make it grow and shrink by turns.
uint32_t Pool::blocks_worth_keeping(uint32_t peak, uint32_t price) {
  channel::Demand& demand = file_->memory().demand;
  if (demand.price.load() != price) demand.price.store(price);
  // The count fades, so that it takes several seconds of need, and not one burst, to reach the price.
  const uint32_t shortages = demand.shortages.load();
  if (shortages > 0) demand.shortages.fetch_sub(shortages / 4 + 1);
  if (const uint32_t burst = demand.burst_blocks.load()) demand.burst_blocks.store(burst - burst / 4 - 1);
  const bool is_easy = shortages < price / kEasyPart;
  easy_ticks_ = is_easy ? easy_ticks_ + 1 : 0;
  if (easy_ticks_ < kEasyTicks || blocks() <= kSmallBlocks) return 2 * peak;
  easy_ticks_ = 0;
  return std::min(2 * peak, blocks() - blocks() / 5);
}

void Pool::tick(uint32_t hold, Floor floor, uint32_t price, bool is_memory_spare) {
  if (file_->pool_is_changing) return;
  channel::Header& header = file_->memory().header;
  const uint32_t used =
      header.blocks_used.load() == 0 ? 0 : std::min(header.blocks_used.exchange(0), kBlocks);
  std::shift_right(used_.begin(), used_.end(), 1);
  used_[0] = std::max(used, std::exchange(demanded_, 0));
  is_touched_ |= used != 0;
  if (header.starved.load() != 0) header.starved.store(0);

  const uint32_t peak = *std::max_element(used_.begin(), used_.begin() + hold);
  const uint32_t keep = blocks_worth_keeping(peak, price);
  if (peak == 0 && !is_touched_) return;
  if (peak > 0 && (is_memory_spare || blocks() <= keep)) return;
  const BlockSet before = granted_;
  for (uint32_t block = keep; block < kBlocks; ++block) reclaim(block);
  if (granted_ == before) return;
  publish_limit();
  const BlockSet kept = granted_;
  if (peak > 0) return change([kept](const ChannelFile& file) { file.punch_all_but(kept); });
  is_touched_ = kept.any();
  change([kept, restore_floor = enter_floor(floor)](const ChannelFile& file) {
    file.punch_all_but(kept);
    restore_floor(file.memory());
  });
}

}  // namespace nearwire::agent
