// The program takes Nearwire's descriptors while another thread sleeps on them.
#include <poll.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/resource.h>

#include <thread>
#include <vector>

#include "harness/suite.hpp"

namespace nearwire::differential {
namespace {

constexpr int kLimit = 400;

// The sleeper shares a core with the thread that acts and never preempts it, so it wakes only afterwards.
void expect_sleeper_wakes_after(const std::function<void()>& take_descriptors) {
  const auto body = [&] {
    closefrom(3);
    const rlimit limit{kLimit, kLimit};
    must(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
    const Pair pair = new_pair();
    const Pair quiet = unix_pair();
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    must(sched_setaffinity(0, sizeof one, &one), "sched_setaffinity");
    const pid_t sleeper = gettid();
    pollfd entries[] = {{pair.b, POLLIN, 0}, {quiet.a, POLLIN, 0}};
    const auto act = [&] {
      const sched_param no_priority{};
      must(sched_setscheduler(sleeper, SCHED_IDLE, &no_priority), "sched_setscheduler");
      take_descriptors();
      EXPECT_EQ(write(pair.a, "x", 1), 1);
    };
    // At a timeout, poll would look again and find the byte. So the alarm ends a sleep that misses it.
    alarm(20);
    EXPECT_EQ(meanwhile([&] { return poll(entries, 2, -1); }, act), 1);
    EXPECT_EQ(take(pair.b, 10), "x");
  };
  EXPECT_EQ(exit_status(in_child(body)), 0);
}

HUGE_CASE(GivingUp, ASleeperWakesAfterEveryDescriptorWasTaken) {
  expect_sleeper_wakes_after([] {
    std::vector<int> taken;
    for (int copy = 0; (copy = dup(STDOUT_FILENO)) >= 0;) taken.push_back(copy);
    for (const int copy : taken) close(copy);
  });
}

HUGE_CASE(GivingUp, Dup2MayTakeTheNumberThatASleeperUses) {
  expect_sleeper_wakes_after([] {
    for (int number = kLimit / 2; number < kLimit; ++number) {
      EXPECT_EQ(dup2(STDOUT_FILENO, number), number);
      close(number);
    }
  });
}

HUGE_CASE(GivingUp, APolledSetStaysValidWhenItIsLeftToTheKernel) {
  const int set = epoll_create1(0);
  epoll_event event{EPOLLIN, {}};
  EXPECT_GIVES(epoll_ctl(set, EPOLL_CTL_ADD, b, &event), 0);
  const auto act = [&, sleeper = gettid()] {
    std::thread([] { must(unshare(CLONE_FILES), "unshare"); }).join();
    await_sleep(sleeper);
    EXPECT_EQ(write(a, "x", 1), 1);
  };
  pollfd entry{set, POLLIN, 0};
  EXPECT_EQ(meanwhile([&] { return poll(&entry, 1, -1); }, act), 1);
  EXPECT_EQ(entry.revents, POLLIN);
}

}  // namespace
}  // namespace nearwire::differential
