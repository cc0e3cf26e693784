// A lost wake-up shows as a hang.
#include "front/loader/held_wakes.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>
#include <vector>

#include "front/loader/watchdog.hpp"

namespace nearwire::front {
namespace {

using guest::sys;
using guest::word;

// A thread that is asleep on a futex, and ends at its first wake-up.
class Sleeper {
 public:
  Sleeper() {
    while (!is_asleep()) std::this_thread::yield();
  }

  [[nodiscard]] long address() const { return word(&futex_); }
  // A requeue to the same futex counts its waiters, and wakes none.
  [[nodiscard]] bool is_asleep() const {
    return sys(SYS_futex, &futex_, FUTEX_CMP_REQUEUE_PRIVATE, 0, 1, &futex_, 0) == 1;
  }

 private:
  uint32_t futex_ = 0;
  std::jthread thread_{[this] { sys(SYS_futex, &futex_, FUTEX_WAIT_PRIVATE, 0, nullptr); }};
};

TEST(HeldWakes, NoneIsHeldWithoutAWatcher) {
  HeldWakes wakes;
  uint32_t futex = 0;
  EXPECT_FALSE(wakes.hold(word(&futex)));
  wakes.watch_during([] {});
  EXPECT_FALSE(wakes.hold(word(&futex)));
}

TEST(HeldWakes, AllAreMadeWhenTheWatchEnds) {
  HeldWakes wakes;
  const std::vector<Sleeper> sleepers(HeldWakes::kMost);
  wakes.watch_during([&] {
    for (const Sleeper& sleeper : sleepers) EXPECT_TRUE(wakes.hold(sleeper.address()));
    EXPECT_FALSE(wakes.hold(sleepers[0].address()));
    for (const Sleeper& sleeper : sleepers) EXPECT_TRUE(sleeper.is_asleep());
  });
  for (const Sleeper& sleeper : sleepers) EXPECT_FALSE(sleeper.is_asleep());
}

TEST(HeldWakes, ReleaseDoesNotWaitForTheWatcher) {
  HeldWakes wakes;
  const Sleeper sleeper;
  wakes.watch_during([&] {
    EXPECT_TRUE(wakes.hold(sleeper.address()));
    wakes.release();
    EXPECT_FALSE(sleeper.is_asleep());
  });
}

// Each round's watch is the last until its wake-up has been judged, and ends just as that is being held.
TEST(HeldWakes, NoneIsLostAsTheWatcherLeaves) {
  HeldWakes wakes;
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(1);
  for (unsigned round = 0; std::chrono::steady_clock::now() < end; ++round) {
    const Sleeper sleeper;
    std::atomic<bool> watching = false;
    std::jthread watcher([&] {
      wakes.watch_during([&] {
        watching = true;
        for (unsigned pause = 0; pause < round % 16; ++pause) __builtin_ia32_pause();
      });
    });
    while (!watching) continue;
    if (!wakes.hold(sleeper.address())) sys(SYS_futex, sleeper.address(), FUTEX_WAKE_PRIVATE, 1);
    watcher.join();
    ASSERT_FALSE(sleeper.is_asleep());
  }
}

TEST(Watchdog, AnotherThreadSetsAndStopsIt) {
  std::jthread([] {
    Watchdog watchdog;
    ASSERT_TRUE(watchdog.open());
    const std::jthread setter([&] { watchdog.set(guest::kMillisecond); });
    EXPECT_TRUE(Watchdog::await(60 * guest::kSecond));
    EXPECT_FALSE(Watchdog::await(guest::kMillisecond));
    watchdog.set(2 * guest::kSecond);
    std::jthread([&] { watchdog.stop(); }).join();
    EXPECT_FALSE(Watchdog::await(2100 * guest::kMillisecond));
  }).join();
}

}  // namespace
}  // namespace nearwire::front
