// Which lasting connections are busy enough to be offered.
#include "guest/socket/prospects.hpp"

#include <gtest/gtest.h>

namespace nearwire::guest {
namespace {

constexpr int64_t kStart = 1000;
constexpr int64_t kHour = 3'600'000;

TEST(Pace, TheFirstRequestSaysNothing) {
  Pace pace;
  pace.begin(kStart);
  pace.add(2, kStart);
  EXPECT_EQ(pace.gap(2, kStart), Pace::kLongestGap);
  pace.add(2, kStart + 600);
  EXPECT_EQ(pace.gap(4, kStart + 600), 300);
}

TEST(Pace, AConnectionThatWakesAfterAnHourIsSoonBusy) {
  Pace pace;
  pace.begin(kStart);
  uint32_t points = 0;
  for (; pace.gap(points, kHour + points) > wire::Offer::kGapForChannel; ++points)
    pace.add(1, kHour + points);
  EXPECT_LT(points, kPointsForChannel / 4);
}

// Thirty connections that last 30 s each, of which the first end early because they began together.
Prospects& after_expiries(Prospects& prospects) {
  for (int count = 0; count < 30; ++count) prospects.note_opening(kStart);
  for (int64_t age = 2000; age < 10'000; age += 1000) {
    prospects.note_end(age, kStart + age);
    prospects.note_opening(kStart + age);
  }
  return prospects;
}

TEST(Prospects, AnyPaceWillDoWhereConnectionsDoNotEnd) {
  Prospects prospects;
  for (int count = 0; count < 100; ++count) {
    prospects.note_opening(kStart);
    prospects.note_end(5, kStart + 5);
  }
  EXPECT_FALSE(prospects.is_too_quiet(Pace::kLongestGap, kHour));
}

TEST(Prospects, InAPoolThatExpiresOnlyTheBusyAreOffered) {
  Prospects prospects;
  EXPECT_FALSE(after_expiries(prospects).is_too_quiet(300, 1000));
  EXPECT_TRUE(prospects.is_too_quiet(3000, 6000));
  EXPECT_FALSE(prospects.is_too_quiet(3000, kHour)) << "it has outlived the others";
}

TEST(Prospects, ARefusalHoldsBackTheQuietUntilSlotsComeAgain) {
  Prospects prospects;
  prospects.note_refusal(2000);
  EXPECT_TRUE(prospects.is_too_quiet(1000, kHour));
  prospects.note_refusal(200);
  EXPECT_FALSE(prospects.is_too_quiet(wire::Offer::kGapForChannel, kHour));
  for (int slots = 0; slots < 4; ++slots) prospects.note_slot();
  EXPECT_FALSE(prospects.is_too_quiet(Pace::kLongestGap, kHour));
}

TEST(Prospects, ARefusalHoldsBackNoPaceThatTheAgentWouldTake) {
  Prospects prospects;
  prospects.note_refusal(2000, 1250);
  EXPECT_FALSE(prospects.is_too_quiet(1250, kHour));
  EXPECT_TRUE(prospects.is_too_quiet(1300, kHour));
}

}  // namespace
}  // namespace nearwire::guest
