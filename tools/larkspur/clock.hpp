#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <ctime>
#include <limits>
#include <utility>

namespace nearwire::larkspur {

// Times are nanoseconds on the monotonic clock.
constexpr int64_t kNever = std::numeric_limits<int64_t>::max();
constexpr int64_t kMicrosecond = 1'000;
constexpr int64_t kMillisecond = 1'000'000;
constexpr int64_t kSecond = 1'000'000'000;

inline int64_t now() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

inline int64_t nanoseconds(double seconds) {
  return static_cast<int64_t>(seconds * kSecond);
}

inline timespec time_until(int64_t deadline) {
  const int64_t left = std::max<int64_t>(deadline - now(), 0);
  return {left / kSecond, left % kSecond};
}

// Keeps a core busy for so long. Time that the thread spends off its core does not count.
inline void compute_for(int64_t duration) {
  constexpr int64_t kLongestStep = 2'000;  // between two looks at the clock, if nothing came between them
  for (int64_t last = duration > 0 ? now() : 0; duration > 0;) {
    const int64_t time = now();
    duration -= std::min(time - std::exchange(last, time), kLongestStep);
  }
}

}  // namespace nearwire::larkspur
