// What the kernel does and Nearwire does not. Each must pass on the one and fail on the other, and is listed
// in docs/compatibility.md.
#include <sys/epoll.h>

#include "harness/suite.hpp"

namespace nearwire::differential {
namespace {

// The option needs a hand-back, and rebuilding the kernel's socket wakes whatever watches it.
CASE(KnownDifference, LowWaterMarkAboveTheUnreadBytesRaisesNoEdge) {
  const int epoll = epoll_create1(0);
  epoll_event event{EPOLLIN | EPOLLOUT | EPOLLET, {}};
  must(epoll_ctl(epoll, EPOLL_CTL_ADD, b, &event), "epoll_ctl");
  put(a, "hello");
  EXPECT_GIVES(epoll_wait(epoll, &event, 1, 0), 1);
  set_option(b, SO_RCVLOWAT, 10);
  EXPECT_GIVES(epoll_wait(epoll, &event, 1, 0), 0);
}

// The reader's kernel takes the first urgent byte for the very next in the stream, and then discards it.
CASE(KnownDifference, SecondUrgentByteMakesTheFirstOrdinary) {
  put(a, "ab");
  EXPECT_GIVES(send(a, "c", 1, MSG_OOB), 1);
  EXPECT_GIVES(send(a, "!", 1, MSG_OOB), 1);
  EXPECT_EQ(take(b, 100), "abc");
}

// A hand-back restores the receive queue, which that byte never entered.
CASE(KnownDifference, UrgentByteThatProvokedAResetSurvivesAHandOver) {
  put(a, "unread");
  EXPECT_GIVES(shutdown(b, SHUT_RDWR), 0);
  EXPECT_GIVES(send(a, "!", 1, MSG_OOB), 1);
  EXPECT_NE(fdopen(b, "r"), nullptr);
  EXPECT_GIVES(mask(b, kPri), kPri | kHup | kErr);
}

// The guest resets the connection itself, which leaves nothing to hand the bytes back to.
CASE(KnownDifference, LastBytesOfAPeerThatDiedOnUnreadOnesSurviveAHandOver) {
  pid_t child = 0;
  const int survivor = connection_to_child_that(
      [](int own) {
        put(own, "last words\n");
        (void)raise(SIGKILL);
      },
      &child);
  EXPECT_TRUE(eventually([&] { return mask(survivor, 0) == (kHup | kErr); }));
  EXPECT_STREQ(fgets(scratch, sizeof scratch, fdopen(survivor, "r")), "last words\n");
}

}  // namespace
}  // namespace nearwire::differential
