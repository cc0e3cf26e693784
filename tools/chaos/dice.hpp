#pragma once

#include <cstdint>

namespace nearwire::chaos {

// SplitMix64. Unlike the standard distributions, it gives the same draws with every compiler.
class Dice {
 public:
  static constexpr uint64_t kStride = 0x9e3779b97f4a7c15;

  explicit Dice(uint64_t seed) : state_(seed) {}

  static uint64_t mix(uint64_t value) {
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  uint64_t next() { return mix(state_ += kStride); }
  uint64_t below(uint64_t limit) { return next() % limit; }
  bool chance(uint64_t percent) { return below(100) < percent; }
  int64_t between(int64_t least, int64_t most) {
    return least + static_cast<int64_t>(below(static_cast<uint64_t>(most - least) + 1));
  }

  // From `least`, which is positive, to `most`, with every doubling about as likely as any other.
  uint64_t scaled(uint64_t least, uint64_t most) {
    uint64_t doublings = 0;
    while ((least << (doublings + 1)) <= most) ++doublings;
    const uint64_t floor = least << below(doublings + 1);
    return floor + below((2 * floor - 1 < most ? 2 * floor - 1 : most) - floor + 1);
  }

  template <typename Items>
  auto& one_of(Items& items) {
    return items[below(items.size())];
  }

 private:
  uint64_t state_;
};

}  // namespace nearwire::chaos
