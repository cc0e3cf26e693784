// Threads that sleep: what wakes them, and what they cost while nothing does.
#include <sys/resource.h>
#include <sys/select.h>

#include <filesystem>
#include <thread>

#include "harness/destroy.hpp"
#include "harness/epoll_calls.hpp"

namespace nearwire::differential {
namespace {

using namespace std::chrono_literals;

// Each returns once the socket is readable or has failed.
using Wait = void (*)(int socket);

void in_recv(int socket) {
  char byte = 0;
  TEMP_FAILURE_RETRY(recv(socket, &byte, 1, MSG_PEEK));
}

void in_poll(int socket) {
  EXPECT_NE(mask(socket, kIn, -1), 0);
}

// Standard output stands for a second descriptor that never has anything to say.
void in_poll_with_another(int socket) {
  pollfd entries[] = {{socket, POLLIN, 0}, {STDOUT_FILENO, 0, 0}};
  EXPECT_GIVES(TEMP_FAILURE_RETRY(poll(entries, 2, 3'600'000)), 1);
}

void in_select(int socket) {
  fd_set readable{};
  FD_SET(socket, &readable);
  EXPECT_GIVES(TEMP_FAILURE_RETRY(select(socket + 1, &readable, nullptr, nullptr, nullptr)), 1);
}

void in_epoll(int socket) {
  EXPECT_NE(events(watching(socket, EPOLLIN), -1), 0);
}

constexpr Wait kWaits[] = {in_recv, in_poll, in_poll_with_another, in_select, in_epoll};

// A thread that is asleep in `wait` once this returns.
std::jthread asleep(const std::function<void()>& wait) {
  std::atomic<pid_t> id = 0;
  std::jthread thread([&id, wait] {
    id = gettid();
    wait();
  });
  while (id == 0) std::this_thread::yield();
  await_sleep(id);
  return thread;
}

HUGE_CASE(Sleepers, EveryKindHearsTheKernel) {
  for (const auto pause : {0ms, 30ms}) {
    for (const Wait wait : kWaits) {
      const Pair pair = new_pair();
      const std::jthread sleeper = asleep([&] { wait(pair.b); });
      std::this_thread::sleep_for(pause);
      destroy(pair.b);
    }
  }
}

HUGE_CASE(Sleepers, EveryKindKeepsItsRingThroughALongSleep) {
  for (const Wait wait : kWaits) {
    std::jthread sleeper = asleep([&] { wait(b); });
    std::this_thread::sleep_for(150ms);
    EXPECT_SENDS(write(a, "x", 1), 1);
    sleeper.join();
    EXPECT_TAKES(b, "x");
  }
}

HUGE_CASE(Sleepers, APollThatNeverSleepsHearsTheKernel) {
  put(a, "x");
  EXPECT_GIVES(mask(b), kIn | kOut);
  destroy(b);
  EXPECT_TRUE(eventually([&] { return (mask(b) & kHup) != 0; }));
}

// Whichever of them was listening to the kernel for the others.
HUGE_CASE(Sleepers, ThoseThatAreLeftStillHearTheKernel) {
  std::vector<Pair> pairs(6);
  std::vector<std::jthread> sleepers;
  for (Pair& pair : pairs) pair = new_pair();
  sleepers.reserve(pairs.size());
  for (const Pair& pair : pairs) sleepers.push_back(asleep([&] { in_recv(pair.b); }));
  for (const size_t index : {0, 5, 2, 4, 1, 3}) {
    std::this_thread::sleep_for(20ms);
    if (index % 2 == 0) {
      EXPECT_SENDS(write(pairs[index].a, "x", 1), 1);
    } else {
      destroy(pairs[index].b);
    }
    sleepers[index].join();
  }
}

long wake_ups() {
  rusage usage{};
  must(getrusage(RUSAGE_SELF, &usage), "getrusage");
  return usage.ru_nvcsw;
}

long open_descriptors() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

bool falls_silent() {
  return eventually([] {
    const long before = wake_ups();
    std::this_thread::sleep_for(200ms);
    return wake_ups() - before < 5;
  });
}

HUGE_CASE(Sleepers, IdleOnesNeedNoTimerAndNoDescriptorEach) {
  constexpr int kThreads = 150;
  std::vector<Pair> pairs(kThreads);
  for (Pair& pair : pairs) pair = new_pair();
  const long descriptors = open_descriptors();
  for (const Wait wait : {in_recv, in_poll, in_poll_with_another}) {
    std::vector<std::jthread> sleepers;
    sleepers.reserve(pairs.size());
    for (const Pair& pair : pairs) sleepers.emplace_back([&] { wait(pair.b); });
    EXPECT_TRUE(falls_silent());
    EXPECT_LT(open_descriptors() - descriptors, 20);
    const RingWatch watch;
    for (int index = 0; index < kThreads; ++index) {
      put_at_once(pairs[index].a, "x");
      sleepers[index].join();
      EXPECT_TAKES(pairs[index].b, "x");
    }
    // So many that wait for other descriptors too do without their rings.
    if (wait != in_poll_with_another) EXPECT_TRUE(watch.carried(kThreads));
  }
}

// Two event loops that take turns on one core come to put off waking each other.
HUGE_CASE(Sleepers, AWriterThatNeverWaitsAgainStillWakesItsReader) {
  cpu_set_t one{};
  CPU_SET(sched_getcpu(), &one);
  must(sched_setaffinity(0, sizeof one, &one), "sched_setaffinity");
  std::atomic<int> received = 0;
  const std::jthread reader([&] {
    for (const int epoll = watching(b, EPOLLIN); events(epoll, -1) == EPOLLIN && read(b, scratch, 1) == 1;) {
      must(write(b, "x", 1), "write");
      ++received;
    }
  });
  const int epoll = watching(a, EPOLLIN);
  const RingWatch watch;
  constexpr int kRounds = 1000;
  for (int round = 1; round <= kRounds; ++round) {
    const bool computes = round % 200 == 0;
    for (int yields = 0; computes && yields < 4; ++yields) sched_yield();  // until the reader sleeps
    put_at_once(a, "x");
    while (computes && received < round) {
    }
    EXPECT_EQ(events(epoll, -1), EPOLLIN);
    must(read(a, scratch + 1, 1), "read");
  }
  EXPECT_TRUE(watch.carried(uint64_t{2} * kRounds));
  EXPECT_TRUE(falls_silent());
  shutdown(a, SHUT_WR);
}

// They fall asleep while the set has no socket, and so are in the kernel's own epoll_wait.
CASE(Sleepers, EachEarlyOneHearsOfALaterSocket) {
  const int epoll = epoll_create1(0);
  std::vector<std::jthread> sleepers;
  sleepers.reserve(3);
  for (int count = 0; count < 3; ++count)
    sleepers.push_back(asleep([&] { EXPECT_EQ(events(epoll, -1), EPOLLIN); }));
  must(control(epoll, EPOLL_CTL_ADD, b, EPOLLIN), "epoll_ctl");
  EXPECT_SENDS(write(a, "x", 1), 1);
}

HUGE_CASE(Sleepers, AnEarlyOneKeepsItsTimeout) {
  const int epoll = epoll_create1(0);
  const auto start = std::chrono::steady_clock::now();
  const auto add_socket = [&] {
    std::this_thread::sleep_until(start + 1500ms);
    must(control(epoll, EPOLL_CTL_ADD, b, EPOLLIN), "epoll_ctl");
  };
  EXPECT_GIVES(meanwhile([&] { return events(epoll, 2000); }, add_socket), 0);
  const auto waited = std::chrono::steady_clock::now() - start;
  EXPECT_GE(waited, 2000ms);
  EXPECT_LT(waited, 3500ms) << "the timeout began again";
}

// Each wake-up brings nothing for it, and makes it work out how long is left.
HUGE_CASE(Sleepers, NoTimeoutEndsEarly) {
  const Pair other = new_pair();
  const int epoll = watching(b, EPOLLIN);
  const std::jthread noise([&](const std::stop_token& stop) {
    for (char byte = 0; !stop.stop_requested(); usleep(300)) {
      must(write(other.a, &byte, 1), "write");
      must(read(other.b, &byte, 1), "read");
    }
  });
  pollfd entries[] = {{b, POLLIN, 0}, {a, POLLIN, 0}};
  for (const int timeout : {1, 3, 7, 40}) {
    for (const auto& wait : std::initializer_list<std::function<long()>>{
             [&] { return events(epoll, timeout); }, [&] { return poll(entries, 1, timeout); },
             [&] { return poll(entries, 2, timeout); }}) {
      const auto start = std::chrono::steady_clock::now();
      EXPECT_EQ(wait(), 0);
      EXPECT_GE(std::chrono::steady_clock::now() - start, timeout * 1ms);
    }
  }
}

}  // namespace
}  // namespace nearwire::differential
