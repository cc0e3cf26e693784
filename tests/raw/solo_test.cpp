#include "front/loader/solo.hpp"

#include <gtest/gtest.h>

namespace nearwire::front {
namespace {

using guest::kMicrosecond;
using guest::kMillisecond;
constexpr int64_t kNever = guest::Deadline::kNever;

// A program whose one thread has just begun a solo, and sleeps.
struct Soloist : testing::Test {
  void SetUp() override {
    EXPECT_FALSE(turn());
    ASSERT_TRUE(turn());
  }

  bool sleep(int64_t timeout = kNever) {
    solo.overruns(this, now);
    const bool holds = solo.begin_sleep(this, timeout, now, [this] { return is_alone; });
    if (!holds) solo.end();
    return holds;
  }

  bool turn(int64_t length = 50 * kMicrosecond, int64_t timeout = kNever) {
    solo.begin_turn(this, now += 200 * kMicrosecond);
    now += length;
    return sleep(timeout);
  }

  // How many of 1,000 computations begin in a solo. Where solos are barred, each runs on `width` threads.
  int solos_met(int quick_turns, int64_t work, int width) {
    constexpr int64_t kNap = 50 * kMicrosecond;
    int met = 0;
    for (int round = 0; round < 1000; ++round) {
      for (int quick = 0; quick < quick_turns; ++quick) turn();
      met += solo.is_on() ? 1 : 0;
      if (!solo.is_barred(now)) {
        turn(work);
        continue;
      }
      int64_t done = 0;
      const auto cpu_time = [&done] { return done; };
      const auto at_work = [&] { return done < work ? 8 : 0; };  // the rest wait for cores
      for (; done < work + width * kNap; done += width * kNap)
        solo.fan_outs().sample(now += kNap, at_work, cpu_time);
    }
    return met;
  }

  // How long a solo of short turns lasts, while the program uses that many percent of a core.
  int64_t watch(int64_t percent) {
    const int64_t began_at = now;
    for (Solo::Watch watch(solo, now); watch.look(now, now * percent / 100) > 0;) {
      for (const int64_t look_at = now + Solo::kBetweenLooks; now < look_at;) turn();
    }
    return now - began_at;
  }

  static int64_t cpu_time_of(const void* thread) {
    const auto* self = static_cast<const Soloist*>(thread);
    return self->now - self->queued;
  }

  Solo solo{cpu_time_of};
  int64_t queued = 0;  // the time that the thread has waited for a core
  int64_t now = guest::kSecond;
  bool is_alone = true;
};

TEST_F(Soloist, HoldsNothingPastATurnInWhichAnotherThreadWaited) {
  solo.begin_turn(this, now);
  solo.note_wait();
  EXPECT_FALSE(sleep());
  EXPECT_TRUE(turn());
}

TEST_F(Soloist, DoesNotBeginBesideAThreadThatIsAwakeOrAfterAnothersPoll) {
  solo.end();
  is_alone = false;
  EXPECT_FALSE(turn());
  is_alone = true;
  EXPECT_FALSE(solo.begin_sleep(&now, kNever, now, [] { return true; }));
  EXPECT_FALSE(turn());
  EXPECT_TRUE(turn());
}

TEST_F(Soloist, EndsBeforeATimerThatLaterPollsMiss) {
  EXPECT_TRUE(turn(0, 28 * kMillisecond));
  EXPECT_LT(watch(10), 14 * kMillisecond);
  EXPECT_FALSE(turn());
}

TEST_F(Soloist, EndsAtLastWhateverHappensAndSoonerUnderLoad) {
  EXPECT_EQ(watch(60), Solo::kLongest / Solo::kBetweenLooks * Solo::kBetweenLooks);
  EXPECT_LE(watch(100), 15 * kMillisecond);
}

TEST_F(Soloist, EndsAtTheFirstLookInASilentTurnButNotInASleep) {
  Solo::Watch watch(solo, now);
  EXPECT_TRUE(watch.look(now += Solo::kBetweenLooks, 0));
  solo.begin_turn(this, now);
  EXPECT_FALSE(watch.look(now += Solo::kBetweenLooks, 0));
}

TEST_F(Soloist, RarelyMeetsComputationsThatKeepComing) {
  EXPECT_LT(solos_met(20, 2 * kMillisecond, 8), 15);
}

TEST_F(Soloist, RarelyMeetsComputationsAmongHundredsOfQuickTurns) {
  EXPECT_LT(solos_met(200, 2 * kMillisecond, 2), 30);
  turn();
  EXPECT_FALSE(solo.may_play(this, now));
}

TEST_F(Soloist, GivesWayToShortComputationsOnlyIfTheyAreUsual) {
  EXPECT_EQ(solos_met(10, 600 * kMicrosecond, 3), 1000);
  EXPECT_LT(solos_met(0, 600 * kMicrosecond, 3), 20);
}

TEST_F(Soloist, CarriesOnThroughComputationsThatCannotSpread) {
  EXPECT_GT(solos_met(2, 600 * kMicrosecond, 1), 950);
  EXPECT_GT(solos_met(20, 2 * kMillisecond, 1), 950);
}

TEST_F(Soloist, RarelyMeetsASpinThatEndsWhenAnotherThreadComes) {
  int met = 0;
  for (int round = 0; round < 1000; ++round) {
    for (int quick = 0; quick < 200; ++quick) turn();
    met += solo.is_on() ? 1 : 0;
    if (solo.is_on()) turn(2 * kMillisecond);
  }
  EXPECT_LT(met, 60);
}

TEST_F(Soloist, DoesNotTakeACollectionForAFanOut) {
  solo.fan_outs().note_collection(now);
  turn(2 * kMillisecond);
  EXPECT_FALSE(solo.is_barred(now));
}

TEST_F(Soloist, IsNotBarredForWaitingForItsCore) {
  for (const int64_t wait : {600 * kMicrosecond, 2 * kMillisecond}) {
    for (int round = 0; round < 100; ++round) {
      turn();
      solo.begin_turn(this, now);
      now += wait;
      queued += wait;
      if (round % 2 == 0) Solo::Watch(solo, now).look(now, 0);
      sleep();
      ASSERT_FALSE(solo.is_barred(now));
    }
  }
}

TEST_F(Soloist, NapsLongUnderAVigilButNeverPastATimer) {
  Solo::Watch watch(solo, now);
  EXPECT_EQ(watch.look(now, 0, true), Solo::kLongestNap);
  EXPECT_TRUE(turn(0, 4 * Solo::kLongestNap));
  EXPECT_FALSE(turn(0, Solo::kLongestNap));
  EXPECT_EQ(watch.look(now, 0, true), Solo::kLongestNap / 2);
}

TEST_F(Soloist, DoesNotBeginWhileTheProgramNeedsSeveralCores) {
  int64_t cpu_time = 0;
  for (const int cores : {0, 2, 1}) {
    cpu_time += cores * Solo::kLongest;
    solo.weigh(now += Solo::kLongest, [&] { return cpu_time; });
    turn();
    EXPECT_EQ(turn(), cores < 2);
  }
}

}  // namespace
}  // namespace nearwire::front
