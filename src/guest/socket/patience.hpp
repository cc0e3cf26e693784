// The time that one of the program's calls may wait for a recall.
#pragma once

#include <algorithm>

#include "guest/sys/deadline.hpp"

namespace nearwire::guest {

class Patience {
 public:
  // Until its own run is over a socket can send nothing, so giving up costs the connection.
  static constexpr int64_t kForOwnRun = 5 * kSecond;
  // The peer's bytes are only late if the call goes on without them.
  static constexpr int64_t kForPeersRun = kSecond;

  explicit Patience(int64_t whole = kForPeersRun) : whole_(whole) {}

  // False once the time is used up. A nap counts for 100 ms at most, so that a paused VM spends next to none.
  bool nap() {
    if (spent_ >= whole_) return false;
    const int64_t began = exact_now();
    guest::nap(std::clamp(spent_ / 4, 20 * kMicrosecond, 5 * kMillisecond));
    spent_ += std::clamp(exact_now() - began, 20 * kMicrosecond, 100 * kMillisecond);
    return true;
  }

  // After a success. Time runs out only while nothing gets done.
  void renew() { spent_ = 0; }

  // True at first, and then now and again. A request may have met no agent.
  bool is_time_to_ask() {
    if (spent_ != 0 && spent_ < asked_at_ + 20 * kMillisecond) return false;
    asked_at_ = spent_;
    return true;
  }

  [[nodiscard]] int64_t spent() const { return spent_; }

 private:
  int64_t whole_;
  int64_t spent_ = 0;
  int64_t asked_at_ = 0;
};

}  // namespace nearwire::guest
