#pragma once

#include <chrono>
#include <cstdint>
#include <thread>

namespace nearwire::chaos {

// Nanoseconds. A moment is Unix time, so that records from separate machines can be judged together; 0 is
// "never".
using Time = int64_t;

inline constexpr Time kMillisecond = 1'000'000;
inline constexpr Time kSecond = 1000 * kMillisecond;

inline Time now() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

inline void sleep_until(Time moment) {
  std::this_thread::sleep_for(std::chrono::nanoseconds(moment - now()));
}

inline double in_seconds(Time span) {
  return static_cast<double>(span) / kSecond;
}

}  // namespace nearwire::chaos
