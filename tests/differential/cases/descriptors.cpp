// Descriptors: duplicates, numbers, limits, and calls that close what the program does not know of.
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <array>
#include <atomic>
#include <thread>

#include "harness/suite.hpp"

namespace nearwire::differential {
namespace {

int descriptor_limit() {
  return static_cast<int>(sysconf(_SC_OPEN_MAX));
}

void limit_descriptors(rlim_t count) {
  const rlimit limit{count, count};
  must(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

// Unread bytes are there, sleepers are woken, and rings are in use.
void expect_working(int a, int b) {
  EXPECT_TAKES(b, "unread");
  warm_up(a, b);
  EXPECT_GIVES(meanwhile([&] { return mask(b, kIn, -1); }, [&] { put(a, "x"); }), kIn);
  EXPECT_TAKES(b, "x");
  new_pair();
}

CASE(Descriptors, DuplicatesShareOneStream) {
  put(a, "abcd");
  const int copies[] = {dup(b), dup2(b, 50), dup3(b, 51, O_CLOEXEC), fcntl(b, F_DUPFD, 60)};
  EXPECT_GIVES(close(b), 0);
  for (size_t i = 0; i < std::size(copies); ++i) {
    EXPECT_GIVES(mask(a), kOut);
    EXPECT_TAKES(copies[i], std::string(1, "abcd"[i]));
    close(copies[i]);
  }
  EXPECT_GIVES(read(a, scratch, 1), 0);
}

CASE(Descriptors, DuplicatesShareFlagsButNotCloseOnExec) {
  const int copy = fcntl(b, F_DUPFD_CLOEXEC, 0);
  EXPECT_GIVES(fcntl(b, F_GETFD), 0);
  int on = 1;
  EXPECT_GIVES(ioctl(copy, FIONBIO, &on), 0);
  EXPECT_GIVES(read(b, scratch, 1), -EAGAIN);
  set_nonblocking(b, false);
  EXPECT_GIVES(meanwhile([&] { return read(copy, scratch, 1); }, [&] { put(a, "x"); }), 1);
  EXPECT_GIVES(shutdown(copy, SHUT_WR), 0);
  EXPECT_GIVES(send(b, "x", 1, MSG_NOSIGNAL), -EPIPE);
}

CASE(Descriptors, Dup2OntoASocketClosesIt) {
  put(a, "unread");
  EXPECT_GIVES(dup2(b, b), b);
  EXPECT_GIVES(dup2(900, b), -EBADF);
  EXPECT_EQ(take(b, 100, MSG_PEEK), "unread");
  const int file = memfd_create("file", 0);
  EXPECT_GIVES(dup2(file, b), b);
  EXPECT_GIVES(write(b, "to the file", 11), 11);
  EXPECT_GIVES(lseek(file, 0, SEEK_CUR), 11);
  EXPECT_GIVES(read(a, scratch, 100), -ECONNRESET);
}

CASE(Descriptors, NumberReusedAfterFcloseIsAFile) {
  put(b, "bye");
  EXPECT_GIVES(fclose(fdopen(b, "r+")), 0);
  const int file = fcntl(memfd_create("file", 0), F_DUPFD, b);
  EXPECT_GIVES(write(b, "to the file", 11), 11);
  EXPECT_GIVES(lseek(file, 0, SEEK_CUR), 11);
  EXPECT_EQ(take(a, 100, MSG_WAITALL), "bye");
}

CASE(Descriptors, NumbersAreTheLowestFree) {
  const int listener_was = std::min(a, b) - 1;
  EXPECT_EQ(std::abs(a - b), 1);
  EXPECT_GIVES(epoll_create1(0), listener_was);
  epoll_event event{EPOLLIN, {}};
  EXPECT_GIVES(epoll_ctl(listener_was, EPOLL_CTL_ADD, b, &event), 0);
  EXPECT_GIVES(epoll_wait(listener_was, &event, 1, 1), 0);
  put(a, "x");
  for (int expected = listener_was + 3; expected < 500; ++expected) ASSERT_EQ(dup(STDOUT_FILENO), expected);
}

CASE(Descriptors, CloseRangeSparesWhatItDoesNotCover) {
  put(a, "unread");
  EXPECT_GIVES(close_range(std::max(a, b) + 1, ~0U, 0), 0);
  closefrom(std::max(a, b) + 1);
  expect_working(a, b);
}

CASE(Descriptors, CloseRangeClosesSockets) {
  put(a, "unread");
  EXPECT_GIVES(close_range(b, b, CLOSE_RANGE_CLOEXEC), 0);
  EXPECT_EQ(take(b, 100, MSG_PEEK), "unread");
  EXPECT_GIVES(close_range(b, b, 0), 0);
  EXPECT_GIVES(read(b, scratch, 1), -EBADF);
  EXPECT_GIVES(read(a, scratch, 1), -ECONNRESET);
}

CASE(Descriptors, ClosingEveryNumberFindsNoStrangers) {
  put(a, "unread");
  step();
  for (int number = std::max(a, b) + 1; number < descriptor_limit(); ++number) {
    ASSERT_EQ(outcome_of(close(number)), Outcome{-EBADF}) << number;
  }
  expect_working(a, b);
}

CASE(Descriptors, Dup2MayTakeAnyNumber) {
  put(a, "unread");
  const int file = memfd_create("file", 0);
  step();
  for (int number = std::max(a, b) + 1; number < descriptor_limit(); ++number) {
    ASSERT_EQ(dup2(file, number), number);
    ASSERT_EQ(close(number), 0) << number;
  }
  expect_working(a, b);
  EXPECT_GIVES(lseek(file, 0, SEEK_END), 0);
}

// The child has yet to make its session, its channel and its means of waiting.
HUGE_CASE(Descriptors, AStandardOneIsReopenedBesideAThreadThatOnlyTalks) {
  const auto reopen_beside_talker = [] {
    const int listener = new_listener();
    const int one = new_socket();
    must(connect_to(one, listener), "connect");
    const int other = accept(listener, nullptr, nullptr);
    const int null = open("/dev/null", O_RDONLY);
    std::atomic<bool> is_done = false;
    const std::jthread talker([&] {
      for (int round = 0; round < 100; ++round) {
        put_at_once(one, "x");
        EXPECT_GIVES(poll(std::array{pollfd{one, POLLIN, 0}, pollfd{null, 0, 0}}.data(), 2, round % 2), 0);
        EXPECT_TAKES(other, "x");
      }
      is_done = true;
    });
    for (int round = 0; !is_done; ++round) {
      ASSERT_EQ(close(STDIN_FILENO), 0);
      ASSERT_EQ(round % 3 == 0   ? open("/dev/null", O_RDONLY)
                : round % 3 == 1 ? dup(null)
                                 : dup2(null, STDIN_FILENO),
                STDIN_FILENO);
    }
  };
  for (int child = 0; child < 10 && !testing::Test::HasFailure(); ++child)
    EXPECT_EQ(exit_status(in_child(reopen_beside_talker)), 0);
}

HEAVY_CASE(Descriptors, ABlockingAcceptFailsWithNoWaitWhenNoneIsLeft) {
  const int listener = new_listener();
  const std::jthread other([] {});
  limit_descriptors(24);
  while (dup(STDOUT_FILENO) >= 0) {
  }
  EXPECT_GIVES(accept(listener, nullptr, nullptr), -EMFILE);
}

CASE(Descriptors, LowLimitIsAllTheProgramsToUse) {
  put(a, "unread");
  limit_descriptors(24);
  const int epoll = epoll_create1(0);
  epoll_event event{EPOLLIN, {}};
  EXPECT_GIVES(epoll_ctl(epoll, EPOLL_CTL_ADD, b, &event), 0);
  for (int expected = std::max(a, b) + 1; expected < 24; ++expected) ASSERT_EQ(dup(STDOUT_FILENO), expected);
  EXPECT_GIVES(socket(AF_INET, SOCK_STREAM, 0), -EMFILE);
  EXPECT_GIVES(epoll_wait(epoll, &event, 1, -1), 1);
  EXPECT_TAKES(b, "unread");
  EXPECT_GIVES(mask(b, kIn, 1), 0);
  EXPECT_GIVES(epoll_wait(epoll, &event, 1, 1), 0);
  put(a, "more");
  EXPECT_GIVES(mask(b, kIn, -1), kIn);
  EXPECT_TAKES(b, "more");
}

CASE(Descriptors, ProcessThatStartsWithALowLimit) {
  EXPECT_EQ(exit_status(in_child([&] {
              closefrom(3);
              limit_descriptors(6);
              const int listener = new_listener();
              const int client = new_socket();
              EXPECT_GIVES(connect_to(client, listener), 0);
              for (int i = 0; i < 20; ++i) put(client, "x");
              EXPECT_GIVES(accept(listener, nullptr, nullptr), 5);
              EXPECT_TAKES(5, std::string(20, 'x'));
            })),
            0);
}

// The peer reads only once another thread has made a socket, so a close that held that up would time out.
void expect_lingering_to_stall_nobody(int a, int b, const std::function<void()>& close_a, int delay_ms = 50) {
  const std::string bytes = pattern(1 << 16);
  while (send(a, bytes.data(), bytes.size(), MSG_DONTWAIT) > 0 || mask(a, kOut, 50) != 0) {
  }
  set_option(a, SO_LINGER, linger{1, 20});
  const auto began = std::chrono::steady_clock::now();
  std::jthread reader([&] {
    usleep(delay_ms * 1000);
    close(new_socket());
    for (std::string taken(1 << 16, 0); read(b, taken.data(), taken.size()) > 0;) {
    }
  });
  close_a();
  EXPECT_LT(std::chrono::steady_clock::now() - began, std::chrono::seconds(15));
}

HEAVY_CASE(Lingering, InDup2StallsNoOtherThread) {
  expect_lingering_to_stall_nobody(a, b, [&] { must(dup2(unix_pair().a, a), "dup2"); });
}

HUGE_CASE(Lingering, AtTheEndOfACallStallsNoOtherThread) {
  expect_lingering_to_stall_nobody(
      a, b,
      [&] {
        meanwhile([&] { return read(a, scratch, 1); },
                  [&] {
                    close(a);
                    put_at_once(b, "x");
                  });
      },
      500);
}

HEAVY_CASE(Lingering, InCloseRangeStallsNoOtherThread) {
  expect_lingering_to_stall_nobody(a, b, [&] { must(close_range(a, a, 0), "close_range"); });
}

}  // namespace
}  // namespace nearwire::differential
