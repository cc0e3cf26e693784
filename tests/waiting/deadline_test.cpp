// Timeouts that are measured by the time-stamp counter, against the kernel's clock.
#include "guest/sys/deadline.hpp"

#include <gtest/gtest.h>

namespace nearwire::guest {
namespace {

TEST(Deadline, NeverRunsAheadOfTheClockOrFarBehindIt) {
  start_clock();
  for (int64_t pause = kMicrosecond; pause < 300 * kMillisecond; pause *= 4) {
    Deadline deadline(kSecond * 3600);
    const int64_t before_start = exact_now();
    const int64_t whole = deadline.remaining();
    const int64_t after_start = exact_now();
    nap(pause);
    const int64_t at_least = exact_now() - after_start;
    const int64_t counted = whole - deadline.remaining();
    EXPECT_LE(counted, exact_now() - before_start);
    if (pause > 100 * kMillisecond) {
      EXPECT_GE(counted, at_least * 9 / 10);
    }
  }
}

TEST(Deadline, RoundsUpToMilliseconds) {
  EXPECT_EQ(to_milliseconds(0), 0);
  EXPECT_EQ(to_milliseconds(1), 1);
  EXPECT_EQ(to_milliseconds(Deadline::duration(INT32_MAX, 0)), INT32_MAX);
  EXPECT_EQ(to_milliseconds(Deadline::kNever), -1);
}

}  // namespace
}  // namespace nearwire::guest

// A Deadline notes its start in the thread's record.
nearwire::guest::Thread& nearwire::front::this_thread() {
  static guest::Thread thread{};
  return thread;
}
