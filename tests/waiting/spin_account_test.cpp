// The rules for spinning and yielding, against made-up series of waits.
#include <gtest/gtest.h>

#include <random>

#include "guest/sys/wait_state.hpp"

namespace nearwire::guest {
namespace {

constexpr int32_t kSleep = SpinAccount::kSleepCost;
constexpr int kWaits = 100'000;

// A thread that follows the rule, and what its waits have cost.
struct Waiter {
  // News comes after `length`. Returns whether the thread slept.
  bool wait(int64_t length, bool peer_is_awake) {
    const int32_t budget = account.budget(peer_is_awake);
    const bool sleeps = length >= budget;
    const auto spun = static_cast<int32_t>(std::min<int64_t>(length, budget));
    account.settle(spun, sleeps ? 0 : kSleep);
    cpu += spun + (sleeps ? kSleep : 0);
    slept += sleeps ? 1 : 0;
    return sleeps;
  }

  SpinAccount account;
  int64_t cpu = 0;
  int slept = 0;
};

TEST(SpinAccount, NeverCostsMoreThanSleepingAndTheAllowance) {
  std::minstd_rand random(testing::UnitTest::GetInstance()->random_seed());
  for (const double mean : {300.0, 3e3, 10e3, 45e3, 1e6}) {
    std::exponential_distribution<double> gaps(1 / mean);
    Waiter waiter;
    for (int64_t waits = 1; waits <= kWaits; ++waits) {
      waiter.wait(static_cast<int64_t>(gaps(random)), random() % 2 == 0);
      ASSERT_LE(waiter.cpu, waits * (kSleep + SpinAccount::kAllowance)) << "with gaps of about " << mean;
    }
  }
}

// Every spin would succeed, and each would cost more than the sleep that it saved.
TEST(SpinAccount, SleepsThroughSteadyGapsThatAreLongerThanASleep) {
  Waiter waiter;
  for (int waits = 0; waits < kWaits; ++waits) waiter.wait(9 * kSleep, false);
  EXPECT_GT(waiter.slept, kWaits * 99 / 100);
}

// The gap is the same, and is how long the peer takes over the batch.
TEST(SpinAccount, SpinsThroughALongGapOnlyAfterALargeBatch) {
  const auto sleeps_with_batches_of = [](int events) {
    Waiter waiter;
    for (int waits = 0; waits < kWaits; ++waits) {
      waiter.account.count_events(events);
      waiter.wait(8 * kSleep, false);
    }
    return waiter.slept;
  };
  EXPECT_GT(sleeps_with_batches_of(8), kWaits * 98 / 100);
  EXPECT_LT(sleeps_with_batches_of(50), kWaits * 2 / 100);
}

TEST(SpinAccount, SpinsThroughShortGapsThoughSomeAreLong) {
  Waiter waiter;
  for (int waits = 0; waits < kWaits; ++waits) waiter.wait(waits % 100 == 0 ? 1'000'000 : 500, true);
  EXPECT_LT(waiter.slept, kWaits * 2 / 100);
}

TEST(SpinAccount, StopsSoonAfterItsPeerHasGoneQuiet) {
  Waiter waiter;
  for (int waits = 0; waits < kWaits; ++waits) waiter.wait(500, true);
  for (int waits = 0; waits < 10; ++waits) waiter.wait(1'000'000, false);
  EXPECT_EQ(waiter.account.budget(false), 0);
}

// While either sleeps, the other's wait includes the time that waking it takes.
TEST(SpinAccount, TwoSleepersFindTheirWayToSpinning) {
  constexpr int64_t kWork = 500;
  for (const int64_t waking : {10'000, 30'000, 50'000}) {
    Waiter ends[2];
    for (int head_start = 0; head_start < 100; ++head_start) ends[1].wait(1'000'000, false);
    bool peer_slept = true;
    for (int waits = 0; waits < kWaits; ++waits)
      peer_slept = ends[waits % 2].wait(kWork + (peer_slept ? waking : 0), !peer_slept);
    EXPECT_LT(ends[0].slept + ends[1].slept, kWaits * 2 / 100) << "if waking takes " << waking;
  }
}

// The share of waits that yield, if one yield in `period` ends in news.
double share_that_yields(int period) {
  YieldAccount account;
  int yields = 0;
  for (int waits = 0; waits < kWaits; ++waits) {
    if (account.allows_yield()) account.settle(++yields % period == 0);
  }
  return static_cast<double>(yields) / kWaits;
}

TEST(YieldAccount, YieldsWhileHalfOfThemEndInNewsAndSeldomOtherwise) {
  EXPECT_GT(share_that_yields(2), 0.99);
  EXPECT_LT(share_that_yields(10), 0.1);
}

// A blocking thread's exchange, in which a wake-up takes `apart` without a seat and `seated` with one.
struct Exchange {
  int64_t work = 50'000;
  int64_t apart = 30'000;
  int64_t seated = 3'000;
  int rings = 1;  // that it sleeps for in turn

  // The share of its turns that it takes in a seat.
  [[nodiscard]] double share_seated() const {
    constexpr int kTurns = 500'000;
    SeatAccount account;
    bool is_seated = false;
    int count = 0;
    int64_t now = 0;
    for (int turn = 0; turn < kTurns; ++turn) {
      const int64_t delay = is_seated ? seated : apart;
      now += work + 2 * delay;
      is_seated = account.record(&"ab"[turn % rings], delay, now, is_seated);
      count += is_seated ? 1 : 0;
    }
    return static_cast<double>(count) / kTurns;
  }
};

TEST(SeatAccount, KeepsASeatThatShortensItsWakeUps) {
  EXPECT_GT(Exchange{}.share_seated(), 0.99);
}

TEST(SeatAccount, SeldomTriesASeatThatDoesNot) {
  EXPECT_LT(Exchange{.seated = 20'000}.share_seated(), 0.001);
}

TEST(SeatAccount, LeavesAloneQuickExchangesSlowOnesAndThreadsWithSeveralPeers) {
  EXPECT_LT(Exchange{.work = 500}.share_seated(), 0.001);
  EXPECT_EQ(Exchange{.work = 2'000'000}.share_seated(), 0);
  EXPECT_EQ(Exchange{.rings = 2}.share_seated(), 0);
}

// The share of a minute for which a shortcut is in use, if it is tried every 0.1 ms and fails once in
// `period` tries.
double share_in_use(int period) {
  constexpr int kSteps = 600'000;
  Backoff backoff;
  int tries = 0;
  for (int64_t step = 0; step < kSteps; ++step) {
    if (backoff.allows(step * 100'000)) backoff.record(++tries % period != 0, step * 100'000);
  }
  return static_cast<double>(tries) / kSteps;
}

TEST(Backoff, ToleratesRareFailuresAndBarsFrequentOnes) {
  EXPECT_GT(share_in_use(200), 0.95);
  EXPECT_LT(share_in_use(20), 0.001);
}

}  // namespace
}  // namespace nearwire::guest
