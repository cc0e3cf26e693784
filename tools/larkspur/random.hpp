// Seeded randomness that is the same on every machine, unlike the standard library's distributions.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

namespace nearwire::larkspur {

// SplitMix64's step and finaliser, over two words.
constexpr uint64_t mix(uint64_t first, uint64_t second) {
  uint64_t bits = first + (second + 1) * 0x9e3779b97f4a7c15;
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31);
}

class Random {
 public:
  explicit Random(uint64_t seed) : seed_(seed) {}

  uint64_t next() { return mix(seed_, drawn_++); }
  size_t below(size_t bound) { return next() % bound; }
  double unit() { return static_cast<double>(next() >> 11) * 0x1p-53; }  // in [0, 1)
  double exponential(double mean) { return -mean * std::log1p(-unit()); }

 private:
  uint64_t seed_;
  uint64_t drawn_ = 0;
};

// Draws rank k of `count`, from 0, with weight 1 / (k + 1).
class Zipf {
 public:
  explicit Zipf(size_t count) : cumulative_(count) {
    double sum = 0;
    for (size_t rank = 0; rank < count; ++rank) cumulative_[rank] = sum += 1 / static_cast<double>(rank + 1);
  }

  size_t draw(Random& random) const {
    const double point = random.unit() * cumulative_.back();
    return std::ranges::lower_bound(cumulative_, point) - cumulative_.begin();
  }

 private:
  std::vector<double> cumulative_;
};

}  // namespace nearwire::larkspur
