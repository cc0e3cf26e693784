#pragma once

#include <bit>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <vector>

namespace nearwire::larkspur {

// Counts durations in buckets at most 1/64 as wide as their value.
class Histogram {
 public:
  void add(int64_t nanoseconds) { ++counts_[bucket_of(nanoseconds < 0 ? 0 : nanoseconds)]; }
  Histogram& operator+=(const Histogram& other);

  uint64_t count() const;
  // The duration that `fraction` of the samples do not exceed; 0 without samples.
  double microseconds_at(double fraction) const;

  // As [[nanoseconds, count], ...], leaving out empty buckets.
  friend void to_json(nlohmann::json& json, const Histogram& histogram);
  friend void from_json(const nlohmann::json& json, Histogram& histogram);

 private:
  static constexpr unsigned kPrecisionBits = 6;

  static size_t bucket_of(uint64_t value) {
    const size_t shift = std::bit_width(value >> (kPrecisionBits + 1));
    return (shift << kPrecisionBits) + (value >> shift);
  }
  static uint64_t middle_of(size_t bucket);

  std::vector<uint64_t> counts_ = std::vector<uint64_t>(size_t{64} << kPrecisionBits);
};

}  // namespace nearwire::larkspur
