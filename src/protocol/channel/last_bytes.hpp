// Digests of the last bytes that one direction has moved over TCP. Behind a packet rewriter the two ends'
// counts can be equal while bytes are still on their way, and their last bytes then differ.
//
// The reader puts its digests in the tail word as it arms an empty ring, and the next write replaces them.
// There are two, since the ends may have begun to look at different places. Each is 0 until it has its bytes.
#pragma once

#include <algorithm>
#include <span>

#include "protocol/channel/layout.hpp"

namespace nearwire::channel {

// All-zero memory knows no bytes.
class LastBytes {
 public:
  static constexpr uint32_t kMost = 31;
  // The digest of the last four. That of the last kMost takes the place of the newest record.
  static constexpr uint64_t kShortMask = uint64_t{0x1f} << Tail::kReservedShift;
  static constexpr uint64_t kMask = kShortMask | Tail::kNewestMask;

  void add(std::span<const unsigned char> bytes) {
    for (const uint32_t byte : bytes) {
      four_ = four_ << 8 | byte;
      sum_ = (sum_ + byte * kMixer) << 1;  // so a byte's part is gone after kMost more
    }
    count_ = std::min<size_t>(count_ + bytes.size(), kMost);
  }

  [[nodiscard]] uint64_t in_tail() const {
    return (count_ < sizeof four_ ? 0 : digest(four_, kShortMask, Tail::kReservedShift)) |
           (count_ < kMost ? 0 : digest(sum_, Tail::kNewestMask, Tail::kNewestShift));
  }

  [[nodiscard]] bool differ_from(Tail readers) const {
    const auto differ_in = [own = in_tail(), its = readers.word](uint64_t mask) {
      return (own & mask) != 0 && (its & mask) != 0 && ((own ^ its) & mask) != 0;
    };
    return (readers.word & kShortMask) != 0 && (differ_in(kShortMask) || differ_in(Tail::kNewestMask));
  }

 private:
  static constexpr uint32_t kMixer = 0x9e37'79b1;

  static uint64_t digest(uint32_t value, uint64_t mask, int shift) {
    const uint32_t mixed = (value ^ value >> 16) * kMixer;
    return (1 + (mixed * (mask >> shift) >> 32)) << shift;
  }

  uint32_t four_;
  uint32_t sum_;
  uint32_t count_;
};

}  // namespace nearwire::channel
