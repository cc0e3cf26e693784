// Urgent data and the low-water mark behind unread ring bytes.
#include <sys/epoll.h>

#include "harness/epoll_calls.hpp"

namespace nearwire::differential {
namespace {

CASE(Urgent, SecondUrgentByteMakesTheFirstOrdinary) {
  put(a, "ab");
  EXPECT_GIVES(send(a, "c", 1, MSG_OOB), 1);
  EXPECT_GIVES(send(a, "!", 1, MSG_OOB), 1);
  EXPECT_EQ(take(b, 100), "abc");
}

CASE(Urgent, SecondUrgentByteDropsAFirstThatWasReached) {
  put(a, "ab");
  EXPECT_GIVES(send(a, "c", 1, MSG_OOB), 1);
  EXPECT_EQ(take(b, 100), "ab");
  EXPECT_GIVES(send(a, "d!", 2, MSG_OOB), 2);
  EXPECT_EQ(take(b, 100), "d");
}

CASE(Urgent, FirstByteIsOrdinaryAgainThoughItWasReadOutOfBand) {
  put(a, "ab");
  EXPECT_GIVES(send(a, "c", 1, MSG_OOB), 1);
  EXPECT_GIVES(write(a, "de", 2), 2);
  EXPECT_GIVES(option(b, SO_OOBINLINE), 0);
  EXPECT_GIVES(ioctl_value(b, FIONREAD), 2);
  EXPECT_EQ(take(b, 1, MSG_OOB), "c");
  EXPECT_GIVES(send(a, "!", 1, MSG_OOB), 1);
  EXPECT_EQ(take(b, 100), "abcde");
}

CASE(Urgent, InLineModeSetOverUnreadBytesOutlastsThem) {
  put(a, "ab");
  EXPECT_GIVES(send(a, "c", 1, MSG_OOB), 1);
  set_option(b, SO_OOBINLINE, 1);
  EXPECT_EQ(take(b, 100), "ab");
  EXPECT_GIVES(option(b, SO_OOBINLINE), 1);
  EXPECT_EQ(take(b, 100), "c");
}

// The byte never entered the receive queue.
CASE(Urgent, UrgentByteThatProvokedAResetSurvivesAHandOver) {
  put(a, "unread");
  EXPECT_GIVES(shutdown(b, SHUT_RDWR), 0);
  EXPECT_GIVES(send(a, "!", 1, MSG_OOB), 1);
  EXPECT_NE(fdopen(b, "r"), nullptr);
  EXPECT_GIVES(mask(b, kPri), kPri | kHup | kErr);
  EXPECT_TAKES(b, "unread");
  EXPECT_GIVES(sockatmark(b), 1);
}

CASE(LowWater, LowWaterMarkAboveTheUnreadBytesHidesThem) {
  const int epoll = epoll_create1(0);
  epoll_event event{EPOLLIN | EPOLLOUT | EPOLLET, {}};
  must(epoll_ctl(epoll, EPOLL_CTL_ADD, b, &event), "epoll_ctl");
  put(a, "hello");
  EXPECT_GIVES(epoll_wait(epoll, &event, 1, 0), 1);
  set_option(b, SO_RCVLOWAT, 10);
  allow_spurious_edge(epoll, EPOLLOUT);
  put(a, "world");
  EXPECT_GIVES(epoll_wait(epoll, &event, 1, 1000), 1);
}

HEAVY_CASE(LowWater, ALaterWriteRaisesAnEdgeOnlyIfItFillsTheSocket) {
  const int epoll = epoll_create1(0);
  epoll_event event{EPOLLIN | EPOLLOUT | EPOLLET, {}};
  for (const bool fills : {false, true}) {
    const int own = fills ? a : b;
    const int peer = fills ? b : a;
    if (!fills) put(a, "hello");
    if (!fills) put(b, "hello");
    must(epoll_ctl(epoll, EPOLL_CTL_ADD, own, &event), "epoll_ctl");
    epoll_event found{};
    EXPECT_GIVES(epoll_wait(epoll, &found, 1, 0), 1);
    set_option(own, SO_RCVLOWAT, 10);
    allow_spurious_edge(epoll, EPOLLOUT);
    if (!fills) put(own, "x");
    const size_t written = fills ? fill(own) : 0;
    if (fills) EXPECT_EQ(take(peer, 5 + written, MSG_WAITALL).size(), 5 + written);
    EXPECT_GIVES(epoll_wait(epoll, &found, 1, 0), fills ? 1 : 0);
    must(epoll_ctl(epoll, EPOLL_CTL_DEL, own, nullptr), "epoll_ctl");
  }
}

CASE(LowWater, HidesBytesInASetWithOtherEvents) {
  const int epoll = epoll_create1(0);
  epoll_event events[2] = {{EPOLLIN | EPOLLET, {.fd = b}}, {EPOLLOUT, {.fd = a}}};
  for (epoll_event& event : events) must(epoll_ctl(epoll, EPOLL_CTL_ADD, event.data.fd, &event), "epoll_ctl");
  put(a, "hello");
  EXPECT_GIVES(epoll_wait(epoll, events, 2, 0), 2);
  set_option(b, SO_RCVLOWAT, 10);
  EXPECT_GIVES(epoll_wait(epoll, events, 2, 0), 1);
  set_option(b, SO_RCVLOWAT, 5);
  EXPECT_GIVES(epoll_wait(epoll, events, 2, 0), 2);
}

CASE(LowWater, AnEdgeThatIsDueAroundTheChangeIsKept) {
  const int epoll = epoll_create1(0);
  epoll_event event{EPOLLIN | EPOLLET, {}};
  must(epoll_ctl(epoll, EPOLL_CTL_ADD, b, &event), "epoll_ctl");
  put(a, "hello");
  EXPECT_GIVES(epoll_wait(epoll, &event, 1, 0), 1);
  set_option(b, SO_RCVLOWAT, 3);
  EXPECT_GIVES(epoll_wait(epoll, &event, 1, 0), 1);
  must(epoll_ctl(epoll, EPOLL_CTL_ADD, a, &event), "epoll_ctl");
  put(b, "hello");
  set_option(a, SO_RCVLOWAT, 10);
  put(b, "world");
  EXPECT_GIVES(epoll_wait(epoll, &event, 1, 1000), 1);
}

}  // namespace
}  // namespace nearwire::differential
