// How a service's level follows the lives of its connections.
#include "guest/socket/payoff.hpp"

#include <gtest/gtest.h>

#include <functional>
#include <memory>
#include <random>

namespace nearwire::guest {
namespace {

constexpr uint8_t kService = 7;

// Runs connections one after another, each with the points that `life` gives. Returns the points that rings
// have saved, less what pairing has cost, as a share of all points. `gap` is the time between two
// connections.
double gain_of(Levels& levels, const std::function<uint32_t()>& life, int connections = 10'000,
               int64_t gap = 0) {
  double all = 0;
  double gained = 0;
  for (int count = 0; count < connections; ++count) {
    const uint32_t points = life();
    const uint8_t level = levels.of(kService);
    const uint32_t before_offer = Levels::points_to_offer(level, true);
    all += points;
    if (points < before_offer) {
      levels.note_unoffered(kService, points, count * gap);
      continue;
    }
    gained += static_cast<double>(points - before_offer) - kPointsForSlot;
    points - before_offer >= kPointsForSlot ? levels.note_gain(kService, level)
                                            : levels.note_loss(kService, level);
  }
  return gained / all;
}

TEST(Payoff, NoFixedLengthLosesMoreThanAHundredth) {
  for (uint32_t points = 1; points < 4000; ++points) {
    Levels levels;
    EXPECT_GT(gain_of(
                  levels, [=] { return points; }, 2000),
              -0.01)
        << points;
  }
}

TEST(Payoff, NoMemorylessMixLosesMoreThanAHundredth) {
  std::mt19937 random(1);
  for (const double mean : {2, 5, 10, 20, 30, 40, 60, 100, 1000}) {
    Levels levels;
    std::geometric_distribution<uint32_t> length(1 / mean);
    EXPECT_GT(gain_of(levels, [&] { return 1 + length(random); }), -0.01) << mean;
  }
}

TEST(Payoff, LongConnectionsGainAmongShortOnes) {
  Levels levels;
  int count = 0;
  EXPECT_GT(gain_of(levels, [&] { return ++count % 100 == 0 ? 100'000 : 20; }), 0.95);
}

TEST(Payoff, AServiceWhoseConnectionsGrowLongIsOfferedAtOnceAgain) {
  Levels levels;
  for (uint8_t level = 0; level <= Levels::kHighest; ++level) levels.note_loss(kService, level);
  EXPECT_EQ(levels.of(kService), Levels::kHighest);
  gain_of(
      levels, [] { return 2000; }, Levels::kHighest);
  EXPECT_EQ(levels.of(kService), 0);
}

TEST(Payoff, SlowConnectionsWasteNoMoreThanQuickOnes) {
  for (const int64_t gap : {Levels::kPeriod / 100, Levels::kPeriod, 100 * Levels::kPeriod}) {
    for (const uint32_t points : {12, 20, 30, 42}) {
      Levels levels;
      const double work = points + Levels::kPointsForConnection;
      EXPECT_GT(gain_of(
                    levels, [=] { return points; }, 10'000, gap) *
                    points / work,
                -0.011)
          << points;
    }
  }
}

TEST(Payoff, ABadSpellIsForgotten) {
  Levels levels;
  levels.note_loss(kService, Levels::kHighest);
  gain_of(
      levels, [] { return 500; }, 30, Levels::kPeriod);
  EXPECT_EQ(levels.of(kService), 0);
}

TEST(Payoff, ABusyServiceTriesAgainOnlyOnceInAPeriod) {
  Levels levels;
  levels.note_loss(kService, Levels::kHighest);
  gain_of(
      levels, [] { return 2; }, 100'000, Levels::kPeriod / 40'000);
  EXPECT_EQ(levels.of(kService), Levels::kHighest - 2);
}

TEST(Payoff, ConnectionsThatWereOpenAtOnceMoveItOneStep) {
  Levels levels;
  for (int count = 0; count < 600; ++count) levels.note_loss(kService, 0);
  EXPECT_EQ(levels.of(kService), 1);
  EXPECT_EQ(levels.of(kService + 1), 0);
}

// Children that each live for `life` begin `gap` apart, and never judge their offers.
uint8_t level_after_children(int64_t gap, int64_t life) {
  const auto levels = std::make_unique<Levels>();
  for (uint32_t child = 1; child <= 20'000; ++child)
    levels->put_on_trial(kService, child, child * gap,
                         [&](uint32_t other) { return (child - other) * gap < life; });
  return levels->of(kService);
}

TEST(Payoff, OnlyChildrenThatEndRaiseTheLevel) {
  constexpr int64_t kMillisecond = 1'000'000;
  EXPECT_EQ(level_after_children(kMillisecond, INT64_MAX), 0);
  EXPECT_EQ(level_after_children(kMillisecond, 5 * kMillisecond), Levels::kHighest);
  EXPECT_EQ(level_after_children(kMillisecond, 1000 * kMillisecond), Levels::kHighest);
}

}  // namespace
}  // namespace nearwire::guest
