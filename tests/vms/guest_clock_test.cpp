#include "agent/qemu/guest_clock.hpp"

#include <gtest/gtest.h>

namespace nearwire::agent::qemu {
namespace {

using namespace std::chrono_literals;

TEST(GuestClock, ADeathInAPauseFollowsWhatWasHeardBeforeIt) {
  GuestClock clock;
  clock.stop(100s);
  clock.resume(160s);
  clock.compare(11s, 161s);
  EXPECT_EQ(clock.to_host(9s), 99s);
  EXPECT_EQ(clock.to_host(11s), 161s);
  EXPECT_EQ(clock.to_guest(99s), 9s);
  EXPECT_EQ(clock.to_guest(130s), 10s);
}

TEST(GuestClock, AVmThatArrivesPausedHasStoodStillSinceItLeft) {
  GuestClock clock;
  clock.note_absence(100s, 110s);
  clock.resume(160s);
  clock.compare(11s, 161s);
  EXPECT_EQ(clock.to_host(9s), 99s);
}

TEST(GuestClock, ASlowMessageMovesNoDate) {
  GuestClock clock;
  clock.compare(10s, 100s);
  clock.compare(10100ms, 101s);
  EXPECT_EQ(clock.to_guest(100s), 10s);
}

TEST(GuestClock, NoNumberOverflows) {
  GuestClock clock;
  clock.compare(fleet::Time::min(), 100s);
  EXPECT_EQ(clock.to_host(fleet::Time::max()), fleet::kForever);
  EXPECT_EQ(clock.to_host(fleet::Time::min()), fleet::kNever);
  EXPECT_EQ(clock.to_guest(fleet::kNever), fleet::kNever);
}

}  // namespace
}  // namespace nearwire::agent::qemu
