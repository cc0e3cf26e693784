// dup2 replaces a descriptor that another thread goes on using.
#include <poll.h>

#include <atomic>
#include <thread>

#include "harness/suite.hpp"

namespace nearwire::differential {
namespace {

// One thread writes numbered records to a descriptor, while this one makes that a copy of `first.a` and of
// `second.a` in turn. Each record must come out of one of the two connections, in order and with no push.
void expect_every_record(Pair first, Pair second) {
  constexpr int kRecords = 20000;
  const int shared = dup(first.a);
  std::atomic<bool> is_done = false;
  std::thread writer([&] {
    for (int record = 0; record < kRecords; ++record) EXPECT_EQ(write(shared, &record, sizeof record), 4);
    is_done = true;
  });
  for (int round = 0; !is_done; ++round) EXPECT_EQ(dup2(round % 2 == 0 ? second.a : first.a, shared), shared);
  writer.join();

  pollfd ends[] = {{first.b, POLLIN, 0}, {second.b, POLLIN, 0}};
  const int count = first.b == second.b ? 1 : 2;
  int last[] = {-1, -1};
  for (int received = 0; received < kRecords;) {
    ASSERT_GT(poll(ends, count, 5000), 0) << "after " << received << " records";
    for (int end = 0; end < count; ++end) {
      if (ends[end].revents == 0) continue;
      int record = 0;
      ASSERT_EQ(recv(ends[end].fd, &record, sizeof record, MSG_WAITALL), 4);
      ASSERT_GT(record, last[end]);
      last[end] = record;
      ++received;
    }
  }
}

HUGE_CASE(Replacing, ByAnotherConnectionUnderAWriter) {
  warm_up(a, b);
  expect_every_record({a, b}, new_pair());
}

HUGE_CASE(Replacing, ByTheSameConnectionUnderAWriter) {
  warm_up(a, b);
  expect_every_record({a, b}, {a, b});
  EXPECT_SENDS(write(a, "still on rings", 14), 14);
}

}  // namespace
}  // namespace nearwire::differential
