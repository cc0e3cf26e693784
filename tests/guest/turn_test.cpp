#include "guest/socket/turn.hpp"

#include <gtest/gtest.h>
#include <linux/membarrier.h>

#include <atomic>
#include <thread>
#include <vector>

nearwire::guest::Thread& nearwire::front::this_thread() {
  static thread_local guest::Thread thread{};
  return thread;
}

namespace nearwire::guest {

// As in sys/thread.cpp, which needs a front end.
bool sync_notes() {
  return sys(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0) == 0 &&
         sys(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0) == 0;
}

void exit_if_orphaned() {}

namespace {

// True if a chore was left.
bool finish(TurnLock& turn) {
  return turn.end() && turn.serve_others();
}

TEST(Turn, ThreadsTakeItOneAtATime) {
  constexpr int kThreads = 8;
  constexpr int kRounds = 20'000;
  TurnLock turn;
  long count = 0;
  const auto work = [&] {
    for (int round = 0; round < kRounds; ++round) {
      turn.take();
      const long before = count;
      if (round % 1000 == 0) std::this_thread::sleep_for(std::chrono::microseconds(200));
      count = before + 1;
      EXPECT_FALSE(finish(turn));
    }
  };
  {
    std::vector<std::jthread> threads(kThreads);
    for (std::jthread& thread : threads) thread = std::jthread(work);
  }
  EXPECT_EQ(count, kThreads * kRounds);
}

TEST(Turn, ATryGivesUpAndLeavesNothing) {
  TurnLock turn;
  turn.take();
  EXPECT_FALSE(turn.try_for(kMillisecond));
  EXPECT_FALSE(turn.end());
  EXPECT_TRUE(turn.try_for(0));
}

TEST(Turn, ItsHolderFindsAChoreOnce) {
  TurnLock turn;
  turn.take();
  EXPECT_FALSE(turn.take_or_leave_chore());
  EXPECT_TRUE(finish(turn));
  EXPECT_TRUE(turn.take_or_leave_chore());
  EXPECT_FALSE(finish(turn));
}

// The holder ends its turn at about the moment when the other thread stops trying.
TEST(Turn, AChoreIsNeverMissed) {
  for (int round = 0; round < 3000; ++round) {
    TurnLock turn;
    std::atomic<bool> has_begun = false;
    bool was_taken = false;
    turn.take();
    std::jthread other([&] {
      has_begun = true;
      was_taken = turn.take_or_leave_chore();
    });
    while (!has_begun) std::this_thread::yield();
    for (const int64_t until = rough_now() + 2 * round; rough_now() < until;) {
    }
    const bool was_found = finish(turn);
    other.join();
    ASSERT_TRUE(was_taken || was_found) << round;
  }
}

}  // namespace
}  // namespace nearwire::guest
