// Whether an epoll set gains by scanning its channels (scanning.hpp).
//
// After a long sleep each doorbell is a miss in the cache and another in the TLB, and the writer had to ring
// anyway. So such a wait pays for each channel. Any other wait, and each event, earns about what the bells
// would have cost. The unit is one cold doorbell. The measurements are in
// journal/a-wait-costs-what-is-ready.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace nearwire::guest {

class ScanAccount {
 public:
  [[nodiscard]] bool pays() const { return !has_stopped_; }

  void count_events(long count) { debt_ = static_cast<int16_t>(std::max(debt_ - kForAnEvent * count, 0L)); }

  // For a wait whose `cold` channels had left the caches. True if `pays` has changed.
  bool settle(int cold) {
    debt_ = static_cast<int16_t>(std::clamp(
        debt_ + (cold > kAlwaysScanned ? std::min(cold, kMostDebt / 16) : -kForAWait), 0, kMostDebt));
    if (debt_ != (has_stopped_ ? 0 : kMostDebt)) return false;
    has_stopped_ = !has_stopped_;
    return true;
  }

 private:
  static constexpr int kAlwaysScanned = 4;
  static constexpr int kForAnEvent = 4;
  static constexpr int kForAWait = 8;
  // A change touches every channel, so it takes many waits that agree.
  static constexpr int kMostDebt = 1024;

  int16_t debt_ = 0;
  bool has_stopped_ = false;
};

}  // namespace nearwire::guest
