// The blocks of one channel: which are granted, and who pays for them.
//
// A pool starts with kFirstBlocks, or with a seed of one page where memory is short. Those have no pages
// until a writer touches them, so an idle channel costs next to nothing and can still be written at once.
// Every block beyond them gets its pages before it is granted. So a busy writer never waits for a new page,
// and ring pages are charged to the agent's memory cgroup, where the budget bounds them, and not to a
// program's.
//
// A pool that is as large as its worst burst is mostly empty, and the worst bursts of all channels together
// would take any budget. So growth has a price: the number of shortages (channel::Demand) that the writers
// must meet within a few ticks. While memory is plentiful that is 1. A pool whose shortages stay far below
// the price shrinks once memory is no longer spare, and its rare bursts spill into TCP.
//
// The agent's own record is the truth, as guests can write anything in the channel. The copy that it leaves
// there for its successor needs no signature: a false one can only garble that channel's own bytes.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "agent/channels/channel_file.hpp"
#include "agent/common/errands.hpp"
#include "agent/common/quota.hpp"

namespace nearwire::agent {

class Pool {
 public:
  static constexpr uint32_t kFirstBlocks = 2;
  static constexpr uint32_t kSeedChunks = 8;
  static constexpr uint32_t kLongestHold = 16;

  // Payers are indices of `Accounts::payers`: the two sides, for growth, and this one.
  static constexpr int kFounder = 2;

  struct Accounts {
    std::array<Claim, 3> payers;  // each block counts against one of these
    std::vector<Claim> limits;    // and against all of these
  };

  // What a new or idle pool has.
  enum class Floor { kSeed, kBlocks };
  static constexpr int64_t bytes_of(Floor floor) {
    return floor == Floor::kSeed ? kSeedChunks * channel::kChunkBytes : kFirstBlocks * channel::kBlockBytes;
  }

  Pool(std::shared_ptr<ChannelFile> file, Errands& errands, Accounts accounts)
      : file_(std::move(file)), errands_(errands), accounts_(std::move(accounts)) {}

  // Call one of these first.
  void found(Floor floor);
  void adopt();

  // Grants blocks until there are `count`, in a moment, and then clears Header::starved. Does nothing while
  // an earlier change is under way, since the end of that clears it too.
  void grow_to(uint32_t count, int payer);
  // The size after the next step of growth: double while that is free, and otherwise a quarter more. A large
  // burst that lacked room makes it up to four times as large.
  [[nodiscard]] uint32_t next_size(uint32_t price) const;
  // Starts a new count of shortages.
  void set_price(uint32_t price);
  // Takes back and frees what has gone unused in the last `hold` ticks, up to kLongestHold, or is not worth
  // its price. While memory is spare, a pool that has been used at all keeps everything.
  void tick(uint32_t hold, Floor floor, uint32_t price, bool is_memory_spare = false);
  // Frees the pages that a misbehaving guest has touched outside its grant.
  void punch_strays();
  // At the channel's end: takes back and frees every block that holds no bytes.
  void release();

  // A seed counts as none.
  [[nodiscard]] uint32_t blocks() const { return is_seed_ ? 0 : granted_.count(); }
  [[nodiscard]] int64_t bytes() const { return bytes_; }
  // Whether no ring of the channel can have a byte.
  [[nodiscard]] bool is_all_free() const;

 private:
  void charge(int payer, int64_t bytes);
  // Enters blocks in the agent's own record, and returns the job that hands them to the guests.
  auto enter_floor(Floor floor);
  bool reclaim(uint32_t block);
  void publish_limit();
  uint32_t blocks_worth_keeping(uint32_t peak, uint32_t price);
  // Runs `job` on an errand, with the pool closed to other changes until it has ended.
  template <typename Job>
  void change(Job job);

  std::shared_ptr<ChannelFile> file_;
  Errands& errands_;
  Accounts accounts_;
  BlockSet granted_;
  std::array<uint8_t, channel::kBlocks> payers_{};  // of those that are granted
  bool is_seed_ = false;                            // the start of block 0 is granted, and nothing else
  int64_t bytes_ = 0;
  std::array<uint16_t, kLongestHold> used_{};  // Header::blocks_used at recent ticks, the newest first
  uint32_t demanded_ = 0;                      // its size when a writer last asked for more, since that tick
  uint32_t easy_ticks_ = 0;                    // in a row, with far fewer shortages than the price
  bool is_touched_ = false;                    // some granted block may have pages
};

}  // namespace nearwire::agent
