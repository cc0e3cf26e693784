#include "base/jobs.hpp"

#include <gtest/gtest.h>

#include <latch>
#include <numeric>

namespace nearwire::base {
namespace {

using namespace std::chrono_literals;

TEST(Jobs, RunInOrderAndOutliveTheirQueue) {
  std::vector<int> order;
  std::future<void> last;
  {
    const JobQueue queue;
    for (int number = 0; number < 1000; ++number) queue.add([&order, number] { order.push_back(number); });
    last = queue.start([] {});
  }
  last.get();
  std::vector<int> expected(1000);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(order, expected);
}

TEST(Jobs, AJobThatIsStuckOnACarrierHoldsUpNeitherItsQueueNorAnother) {
  const JobQueue carrier(2);
  const JobQueue stuck(2);
  const JobQueue other;
  std::latch started(3);
  stuck.add_by_way_of(carrier, [&] { started.arrive_and_wait(); });
  stuck.add_by_way_of(carrier, [&] { started.count_down(); });
  other.add_by_way_of(carrier, [&] { started.count_down(); });
  EXPECT_TRUE(stuck.await_idle(1min) && other.await_idle(1min));
  EXPECT_TRUE(started.try_wait());
}

TEST(Jobs, AStuckQueueGetsThreadsUpToItsLimitAndHoldsUpNoOther) {
  for (const auto growth : {JobQueue::Growth::kIfStuck, JobQueue::Growth::kAtOnce}) {
    const JobQueue stuck(3, growth);
    std::latch started(3);
    std::latch freed(1);
    for (int count = 0; count < 3; ++count) stuck.add([&] { started.count_down(), freed.wait(); });
    stuck.add([] {});
    started.wait();
    EXPECT_EQ(JobQueue().start([] { return 7; }).get(), 7);
    EXPECT_FALSE(stuck.await_idle(30ms));
    EXPECT_EQ(stuck.waiting(), 1U);
    freed.count_down();
    EXPECT_TRUE(stuck.await_idle(1min));
  }
}

}  // namespace
}  // namespace nearwire::base
