#pragma once

#include <chrono>
#include <cstdint>
#include <limits>

namespace nearwire::larkspur {

// Times are nanoseconds on the monotonic clock.
constexpr int64_t kNever = std::numeric_limits<int64_t>::max();
constexpr int64_t kMillisecond = 1'000'000;
constexpr int64_t kSecond = 1'000'000'000;

inline int64_t now() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

inline int64_t nanoseconds(double seconds) {
  return static_cast<int64_t>(seconds * kSecond);
}

}  // namespace nearwire::larkspur
