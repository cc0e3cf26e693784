#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "agent/vms/quota.hpp"
#include "protocol/channel/layout.hpp"

namespace nearwire::agent {

// The blocks of one channel: which are granted, and which side's VM pays for each. The agent's own record is
// the truth, as guests can write anything in the channel.
class Pool {
 public:
  static constexpr uint32_t kFirstBlocks = 2;
  static constexpr uint32_t kLongestHold = 16;

  // Payers are indices of `claims`: the two sides, for growth, and this one.
  static constexpr int kFounder = 2;

  // How eagerly to shrink.
  struct Thrift {
    uint32_t hold;   // keep what was used in this many ticks, up to kLongestHold
    uint32_t floor;  // blocks that stay granted when idle, though with no pages behind them
  };

  Pool(channel::Channel& memory, int memfd, std::array<Claim, 3> claims)
      : memory_(memory), memfd_(memfd), claims_(std::move(claims)) {}

  // Grants `count` more blocks, or as many as the channel has room for.
  void grant(uint32_t count, int payer);
  // Takes back and punches out the blocks that have gone unused. True if later ticks have more to do.
  bool tick(Thrift thrift);

  [[nodiscard]] uint32_t blocks() const { return blocks_; }
  [[nodiscard]] int64_t bytes() const { return int64_t{blocks_} * channel::kBlockBytes; }
  // Frees the pages of every block that is not granted, which only a misbehaving guest can have touched.
  void punch_strays() { punch(0); }
  // Takes back and punches out every block that is free.
  void release();

 private:
  void grant_block(uint32_t block, int payer);
  bool reclaim(uint32_t block);
  void punch(uint32_t first);
  void release_idle_pages();
  void publish_limit();

  channel::Channel& memory_;
  int memfd_;
  std::array<Claim, 3> claims_;
  std::array<std::optional<uint8_t>, channel::kBlocks> payers_;  // empty: not granted
  uint32_t blocks_ = 0;
  std::array<uint16_t, kLongestHold> used_{};  // Header::blocks_used at recent ticks, the newest first
  uint32_t demanded_ = 0;                      // since the last tick
  bool touched_ = false;                       // some granted block may have pages
};

}  // namespace nearwire::agent
