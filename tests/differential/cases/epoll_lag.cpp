// A registration that is changed again and again, of which the kernel hears late.
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <thread>

#include "harness/epoll_calls.hpp"
#include "harness/suite.hpp"

namespace nearwire::differential {
namespace {

// Has had `socket` for reading, and no longer has.
int having_removed(int socket) {
  const int epoll = watching(socket, EPOLLIN);
  EXPECT_GIVES(events(epoll), 0);
  EXPECT_GIVES(control(epoll, EPOLL_CTL_DEL, socket, 0), 0);
  return epoll;
}

CASE(EpollLag, SwitchesAsARequestLoopDoes) {
  const int epoll = having_removed(b);
  for (int round = 0; round < 2; ++round) {
    put(a, "reply");
    EXPECT_GIVES(events(epoll), 0);
    EXPECT_GIVES(control(epoll, EPOLL_CTL_ADD, b, EPOLLOUT), 0);
    EXPECT_GIVES(events(epoll), EPOLLOUT);
    EXPECT_GIVES(control(epoll, EPOLL_CTL_MOD, b, EPOLLIN | EPOLLOUT), 0);
    EXPECT_GIVES(events(epoll), EPOLLIN | EPOLLOUT);
    EXPECT_GIVES(control(epoll, EPOLL_CTL_MOD, b, EPOLLIN), 0);
    EXPECT_GIVES(events(epoll), EPOLLIN);
    EXPECT_TAKES(b, "reply");
    EXPECT_GIVES(events(epoll), 0);
    EXPECT_GIVES(control(epoll, EPOLL_CTL_DEL, b, 0), 0);
  }
}

CASE(EpollLag, GivesTheKernelsErrors) {
  const int epoll = having_removed(b);
  EXPECT_GIVES(control(epoll, EPOLL_CTL_ADD, b, EPOLLOUT), 0);
  EXPECT_GIVES(control(epoll, EPOLL_CTL_ADD, b, EPOLLIN), -EEXIST);
  EXPECT_GIVES(control(epoll, 99, b, EPOLLIN), -EINVAL);
  EXPECT_GIVES(control(epoll, EPOLL_CTL_DEL, b, 0), 0);
  EXPECT_GIVES(control(epoll, EPOLL_CTL_MOD, b, EPOLLIN), -ENOENT);
  EXPECT_GIVES(control(having_removed(b), EPOLL_CTL_DEL, b, 0), -ENOENT);
}

CASE(EpollLag, ARemovedSocketIsSilentUntilAddedAgain) {
  const int epoll = having_removed(b);
  close_with_reset(a);
  EXPECT_GIVES(events(epoll, 20), 0);
  EXPECT_GIVES(control(epoll, EPOLL_CTL_ADD, b, EPOLLIN), 0);
  EXPECT_GIVES(events(epoll), EPOLLIN | EPOLLERR | EPOLLHUP);
}

CASE(EpollLag, AnEndOfFileShowsOnlyAsAskedFor) {
  for (const uint32_t wanted : {uint32_t{EPOLLOUT}, uint32_t{EPOLLIN | EPOLLOUT}}) {
    const Pair pair = new_pair();
    const int epoll = watching(pair.b, EPOLLIN);
    EXPECT_GIVES(control(epoll, EPOLL_CTL_MOD, pair.b, wanted), 0);
    EXPECT_GIVES(shutdown(pair.a, SHUT_WR), 0);
    for (int round = 0; round < 3; ++round) {
      epoll_event only{};
      EXPECT_GIVES(wait_for(epoll, &only, 1, 0), 1);
      EXPECT_EQ(uint32_t{only.events}, wanted);
    }
  }
}

CASE(EpollLag, ARemovedSocketThatOutlivesItsDescriptorIsSilent) {
  const int epoll = having_removed(b);
  must(dup(b), "dup");
  EXPECT_GIVES(close(b), 0);
  EXPECT_GIVES(close(a), 0);
  EXPECT_GIVES(events(epoll, 20), 0);
}

CASE(EpollLag, AnotherFileMayTakeARemovedSocketsData) {
  const int epoll = having_removed(b);
  epoll_event same{EPOLLIN, {.u64 = uint64_t{0xfeed} << 32 | b}};
  const int counter = must(eventfd(0, 0), "eventfd");
  EXPECT_GIVES(epoll_ctl(epoll, EPOLL_CTL_ADD, counter, &same), 0);
  must(eventfd_write(counter, 1), "eventfd_write");
  EXPECT_GIVES(events(epoll), EPOLLIN);
  EXPECT_GIVES(close(a), 0);
  EXPECT_GIVES(events(epoll), EPOLLIN);
}

CASE(EpollLag, AChildMayAddARemovedSocketAgain) {
  const int epoll = having_removed(b);
  EXPECT_GIVES(exit_status(in_child([&] { EXPECT_EQ(control(epoll, EPOLL_CTL_ADD, b, EPOLLIN), 0); })), 0);
  EXPECT_GIVES(close(a), 0);
  EXPECT_GIVES(events(epoll), EPOLLIN);
}

HEAVY_CASE(EpollLag, AChildSeesWhatItsParentRemovesAfterTheFork) {
  const int epoll = epoll_create1(0);
  const Pair gate = unix_pair();
  const pid_t child = in_child([&] {
    EXPECT_TAKES(gate.b, "x");
    EXPECT_GIVES(events(epoll), 0);
  });
  const Pair late = new_pair();
  must(control(epoll, EPOLL_CTL_ADD, late.b, EPOLLIN), "epoll_ctl");
  EXPECT_GIVES(events(epoll), 0);
  must(control(epoll, EPOLL_CTL_DEL, late.b, 0), "epoll_ctl");
  must(shutdown(late.a, SHUT_WR), "shutdown");
  put_at_once(gate.a, "x");
  EXPECT_EQ(exit_status(child), 0);
}

CASE(EpollLag, WhoeverElseLooksSeesTheChanges) {
  const std::function<long(int)> looks[] = {
      [](int epoll) { return mask(epoll, kIn); },
      [](int epoll) { return events(watching(epoll, EPOLLIN)); },
      [](int epoll) {
        long found = 0;
        std::thread([&] { found = events(epoll); }).join();
        return found;
      },
      [](int epoll) { return exit_status(in_child([&] { _exit(events(epoll) != 0 ? 1 : 0); })); },
  };
  for (const auto& look : looks) {
    const Pair pair = new_pair();
    const int removed = having_removed(pair.b);
    const int writable = watching(pair.b, EPOLLIN);
    must(control(writable, EPOLL_CTL_MOD, pair.b, EPOLLOUT), "epoll_ctl");
    must(shutdown(pair.a, SHUT_WR), "shutdown");
    EXPECT_EQ(look(removed), 0);
    EXPECT_NE(look(writable), 0);
  }
}

}  // namespace
}  // namespace nearwire::differential
