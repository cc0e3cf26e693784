// The floor's queue.
#include "bench/floor/queue.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "larkspur/pattern.hpp"

namespace nearwire::bench {
namespace {

TEST(Queue, KeepsEveryFrameInOrderWhetherItIsEmptyFullOrBetween) {
  const auto queue = std::make_unique<Queue<size_t{256} << 10>>();
  const larkspur::Pattern pattern(1);
  larkspur::Random random(2);
  std::deque<Frame> inside;
  std::vector<char> buffer(kLargestFrame);
  int refusals = 0;
  int emptyings = 0;
  for (uint32_t step = 0; step < 100'000; ++step) {
    const bool filling = step / 500 % 2 == 0;
    if (random.below(10) < (filling ? 7U : 3U)) {
      const size_t size = random.below(kLargestFrame >> random.below(12));
      const iovec piece = pattern.piece(step, size);
      const bool taken = queue->put(step, {&piece, 1}, 0, size);
      ASSERT_TRUE(taken || !inside.empty());
      if (taken) inside.push_back({step, static_cast<uint32_t>(size)});
      refusals += taken ? 0 : 1;
    } else if (Frame frame{}; queue->take(frame, buffer.data())) {
      ASSERT_EQ(frame.label, inside.at(0).label);
      ASSERT_EQ(frame.size, inside.at(0).size);
      ASSERT_TRUE(pattern.matches(frame.label, {buffer.data(), frame.size}));
      inside.pop_front();
    } else {
      ASSERT_TRUE(inside.empty());
      ++emptyings;
    }
  }
  EXPECT_GT(refusals, 100);
  EXPECT_GT(emptyings, 100);
}

}  // namespace
}  // namespace nearwire::bench
