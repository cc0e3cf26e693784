// What the guest does to the kernel's socket hides no edge. It raises one at most, which has a true mask.
#include <sys/eventfd.h>

#include "harness/epoll_calls.hpp"

namespace nearwire::differential {
namespace {

constexpr uint32_t kEdges = EPOLLIN | EPOLLOUT | EPOLLET;

// A set that has reported five unread bytes, which a low-water mark of 10 has then had handed back.
int set_after_hand_back(int writer, int reader) {
  const int epoll = watching(reader, kEdges);
  put(writer, "hello");
  EXPECT_GIVES(events(epoll), EPOLLIN | EPOLLOUT);
  set_option(reader, SO_RCVLOWAT, 10);
  allow_spurious_edge(epoll, EPOLLOUT);
  return epoll;
}

void deliver(int writer, int reader, std::string_view text) {
  const int before = ioctl_value(reader, FIONREAD);
  put(writer, text);
  EXPECT_TRUE(eventually([&] { return ioctl_value(reader, FIONREAD) == before + std::ssize(text); }));
}

CASE(SpuriousEdge, BytesThatStayBelowTheLowWaterMarkRaiseNoEdge) {
  const int epoll = set_after_hand_back(a, b);
  deliver(a, b, "more");
  EXPECT_GIVES(events(epoll), 0);
  deliver(a, b, "!");
  EXPECT_GIVES(events(epoll), EPOLLIN | EPOLLOUT);
  EXPECT_GIVES(events(epoll), 0);
}

CASE(SpuriousEdge, BytesThatReachTheMarkRaiseAnEdgeThoughTheyAreRead) {
  const int epoll = set_after_hand_back(a, b);
  deliver(a, b, "world");
  EXPECT_TAKES(b, "helloworld");
  EXPECT_GIVES(events(epoll), EPOLLOUT);
  EXPECT_GIVES(events(epoll), 0);
}

CASE(SpuriousEdge, AChangeOfTheRegistrationRaisesAnEdge) {
  const int epoll = set_after_hand_back(a, b);
  EXPECT_GIVES(control(epoll, EPOLL_CTL_MOD, b, kEdges), 0);
  EXPECT_GIVES(events(epoll), EPOLLOUT);
  EXPECT_GIVES(events(epoll), 0);
}

CASE(SpuriousEdge, AChildsChangeOfTheRegistrationRaisesAnEdge) {
  const int epoll = set_after_hand_back(a, b);
  EXPECT_EQ(exit_status(in_child([&] { must(control(epoll, EPOLL_CTL_MOD, b, kEdges), "epoll_ctl"); })), 0);
  EXPECT_GIVES(events(epoll), EPOLLOUT);
}

CASE(SpuriousEdge, EachSetHearsWhatItAskedFor) {
  const int room = watching(b, EPOLLOUT | EPOLLET);
  EXPECT_GIVES(events(room), EPOLLOUT);
  const int both = set_after_hand_back(a, b);
  allow_spurious_edge(room, EPOLLOUT);
  deliver(a, b, "world");
  EXPECT_GIVES(events(room), 0);
  EXPECT_GIVES(events(both), EPOLLIN | EPOLLOUT);
}

CASE(SpuriousEdge, AShutdownRaisesAnEdgeForUnreadBytes) {
  const int epoll = watching(b, EPOLLIN | EPOLLET);
  put(a, "hello");
  EXPECT_GIVES(events(epoll), EPOLLIN);
  EXPECT_GIVES(shutdown(b, SHUT_WR), 0);
  EXPECT_GIVES(events(epoll), EPOLLIN);
}

CASE(SpuriousEdge, ADeathInASetWithOtherEventsIsOneEdge) {
  const Pair gate = unix_pair();
  pid_t child = 0;
  const int survivor = connection_to_child_that(
      [&](int /*own*/) {
        must(read(gate.b, scratch, 1), "read");
        (void)raise(SIGKILL);
      },
      &child);
  const int epoll = watching(survivor, EPOLLIN | EPOLLET);
  must(control(epoll, EPOLL_CTL_ADD, eventfd(1, 0), EPOLLIN), "epoll_ctl");
  epoll_event found[4];
  must(write(gate.a, "x", 1), "write");
  exit_status(child);
  EXPECT_TRUE(eventually([&] { return wait_for(epoll, found, 4, 0) == 2; }));
  EXPECT_EQ(found[0].events | found[1].events, EPOLLIN | EPOLLERR | EPOLLHUP);
  EXPECT_GIVES(wait_for(epoll, found, 4, 0), 1);
  EXPECT_GIVES(write(survivor, "x", 1), -ECONNRESET);
  EXPECT_GIVES(wait_for(epoll, found, 4, 0), 1);
}

}  // namespace
}  // namespace nearwire::differential
