// Epoll sets that several processes hold, and registrations that have the same data.
#include <spawn.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <map>
#include <set>

#include "harness/ring_counts.hpp"
#include "harness/run.hpp"

namespace nearwire::differential {
namespace {

using Found = std::multimap<uint64_t, uint32_t>;  // events by data

int control(int epoll, int operation, int member, uint32_t events, uint64_t data) {
  epoll_event event{events, {.u64 = data}};
  return epoll_ctl(epoll, operation, member, &event);
}

int set_with(int member, uint32_t events, uint64_t data) {
  const int epoll = must(epoll_create1(0), "epoll_create1");
  must(control(epoll, EPOLL_CTL_ADD, member, events, data), "epoll_ctl");
  return epoll;
}

Found wait_for(int epoll, int timeout_ms = 0) {
  step();
  epoll_event events[32];
  const int count =
      must(TEMP_FAILURE_RETRY(epoll_wait(epoll, events, std::size(events), timeout_ms)), "epoll_wait");
  Found found;
  for (int index = 0; index < count; ++index) found.emplace(+events[index].data.u64, +events[index].events);
  return found;
}

Found readable(uint64_t data) {
  return {{data, EPOLLIN}};
}

// In a program without Nearwire. See epoll_user.cpp.
int run_epoll_user(int epoll, const std::string& arguments) {
  step();
  return system(("env -i '" EPOLL_USER_PROGRAM "' " + std::to_string(epoll) + " " + arguments).c_str());
}

CASE(SharedEpoll, ChildRegistersInASetThatItsParentWaitsOn) {
  const int epoll = epoll_create1(0);
  put(a, "hello");
  EXPECT_EQ(exit_status(in_child([&] { EXPECT_GIVES(control(epoll, EPOLL_CTL_ADD, b, EPOLLIN, 7), 0); })), 0);
  EXPECT_EQ(wait_for(epoll), readable(7));
  EXPECT_TAKES(b, "hello");
  EXPECT_EQ(wait_for(epoll), Found{});
}

HEAVY_CASE(SharedEpoll, ChildFindsWhatItsParentChangedBeforeItsFirstWait) {
  for (const int operation : {EPOLL_CTL_ADD, EPOLL_CTL_MOD, EPOLL_CTL_DEL}) {
    for (const bool is_nested : {false, true}) {
      const Pair pair = new_pair();
      const int inner = operation == EPOLL_CTL_ADD ? epoll_create1(0) : set_with(pair.b, EPOLLIN, 1);
      const int epoll = is_nested ? set_with(inner, EPOLLIN, 7) : inner;
      const Pair gate = unix_pair();
      EXPECT_SENDS(write(pair.a, "hello", 5), 5);
      const pid_t child = in_child([&] {
        EXPECT_TAKES(gate.b, "x");
        EXPECT_EQ(wait_for(epoll), operation == EPOLL_CTL_DEL ? Found{} : readable(7)) << operation;
        EXPECT_TAKES(pair.b, "hello");
      });
      EXPECT_GIVES(control(inner, operation, pair.b, EPOLLIN, 7), 0);
      put_at_once(gate.a, "x");
      EXPECT_EQ(exit_status(child), 0);
    }
  }
}

HEAVY_CASE(SharedEpoll, ChildsChangesOutliveIt) {
  const Pair changed = new_pair();
  const Pair removed = new_pair();
  const Pair untouched = new_pair();
  const int epoll = set_with(changed.b, EPOLLIN, 1);
  control(epoll, EPOLL_CTL_ADD, removed.b, EPOLLIN, 2);
  control(epoll, EPOLL_CTL_ADD, untouched.b, EPOLLIN, 3);
  EXPECT_EQ(exit_status(in_child([&] {
              EXPECT_GIVES(control(epoll, EPOLL_CTL_MOD, changed.b, EPOLLIN, 4), 0);
              EXPECT_GIVES(control(epoll, EPOLL_CTL_DEL, removed.b, 0, 0), 0);
              EXPECT_GIVES(control(epoll, EPOLL_CTL_ADD, dup(b), EPOLLIN, 5), 0);
            })),
            0);
  for (const Pair pair : {changed, removed, untouched, Pair{a, b}}) keep_busy(pair.a, pair.b);
  for (const int writer : {changed.a, removed.a, untouched.a, a}) put_at_once(writer, "x");
  EXPECT_EQ(wait_for(epoll), (Found{{3, EPOLLIN}, {4, EPOLLIN}, {5, EPOLLIN}}));
}

CASE(SharedEpoll, ChildArmsAOneShotAgain) {
  const int epoll = set_with(b, EPOLLIN | EPOLLONESHOT, 7);
  put(a, "hello");
  EXPECT_EQ(wait_for(epoll), readable(7));
  EXPECT_EQ(run_epoll_user(epoll, "none"), 0);
  EXPECT_EQ(exit_status(in_child([&] { control(epoll, EPOLL_CTL_MOD, b, EPOLLIN | EPOLLONESHOT, 7); })), 0);
  EXPECT_EQ(wait_for(epoll), readable(7));
  EXPECT_EQ(wait_for(epoll), Found{});
}

HEAVY_CASE(SharedEpoll, OneShotOnOldBytesFiresInOneProcess) {
  const int epoll = set_with(b, EPOLLIN | EPOLLONESHOT, 7);
  put(a, "hello");
  EXPECT_EQ(exit_status(in_child([&] { EXPECT_EQ(wait_for(epoll), readable(7)); })), 0);
  EXPECT_EQ(wait_for(epoll), Found{});
  EXPECT_TAKES(b, "hello");
}

HEAVY_CASE(SharedEpoll, SocketThatAChildHasRemovedIsNotReported) {
  const int epoll = set_with(b, EPOLLIN, 7);
  put(a, "hello");
  EXPECT_EQ(exit_status(in_child([&] { EXPECT_GIVES(control(epoll, EPOLL_CTL_DEL, b, 0, 0), 0); })), 0);
  EXPECT_EQ(wait_for(epoll), Found{});
  EXPECT_TAKES(b, "hello");
}

HUGE_CASE(SharedEpoll, SleeperSeesOnlyTheBytesOfASocketThatIsAdded) {
  for (int round = 0; round < 20; ++round) {
    const Pair pair = new_pair();
    const int epoll = epoll_create1(0);
    const Pair gate = unix_pair();
    EXPECT_SENDS(write(pair.a, "hello", 5), 5);
    const pid_t child = in_child([&] {
      EXPECT_EQ(wait_for(epoll), Found{});
      put_at_once(gate.b, "x");
      EXPECT_EQ(wait_for(epoll, 20'000), readable(7));
    });
    EXPECT_TAKES(gate.a, "x");
    EXPECT_GIVES(control(epoll, EPOLL_CTL_ADD, pair.b, EPOLLIN, 7), 0);
    EXPECT_EQ(exit_status(child), 0);
    EXPECT_TAKES(pair.b, "hello");
  }
}

CASE(SharedEpoll, AnotherProgramGetsTheDataAndNothingElse) {
  const int epoll = set_with(b, EPOLLIN, 7);
  EXPECT_EQ(meanwhile([&] { return wait_for(epoll, -1).size(); }, [&] { put(a, "hello"); }), 1);
  EXPECT_EQ(run_epoll_user(epoll, "only 7"), 0);
  EXPECT_TAKES(b, "hello");
  EXPECT_EQ(run_epoll_user(epoll, "none"), 0);
  expect_both_ways(a, b);
  EXPECT_GIVES(write(a, "x", 1), 1);
  EXPECT_EQ(wait_for(epoll), readable(7));
}

CASE(SharedEpoll, ChildTakesItsParentsSetThroughExec) {
  const int epoll = set_with(b, EPOLLIN, 7);
  put(a, "hello");
  const std::string number = std::to_string(epoll);
  EXPECT_EQ(
      exit_status(in_child([&] { execl(EPOLL_USER_PROGRAM, "user", number.c_str(), "only", "7", nullptr); })),
      0);
  EXPECT_EQ(wait_for(epoll), readable(7));
}

// `start` runs a program that gets the set and neither socket. It must hear of old bytes, and then of new.
void expect_program_hears(int a, int b, const std::function<pid_t(char* const*)>& start) {
  for (const int socket : {a, b}) fcntl(socket, F_SETFD, FD_CLOEXEC);
  const std::string epoll = std::to_string(set_with(b, EPOLLIN, 7));
  const char* arguments[] = {EPOLL_USER_PROGRAM, epoll.c_str(), "await", "7", nullptr};
  const Pair gate = unix_pair();
  must(dup2(gate.b, STDIN_FILENO), "dup2");
  put(a, "old");
  put(gate.a, "x");
  EXPECT_EQ(exit_status(start(const_cast<char* const*>(arguments))), 0);
  EXPECT_TAKES(b, "old");
  keep_busy(a, b);
  const pid_t child = start(const_cast<char* const*>(arguments));
  keep_busy(a, b);
  put(a, "new");
  put(gate.a, "x");
  EXPECT_EQ(exit_status(child), 0);
  EXPECT_TAKES(b, "new");
  keep_busy(a, b);
}

HEAVY_CASE(SharedEpoll, ForkedProgramHearsOfSocketsThatItLacks) {
  expect_program_hears(a, b, [&](char* const* arguments) {
    return in_child([&] {
      close(b);
      execv(arguments[0], arguments);
    });
  });
}

HEAVY_CASE(SharedEpoll, VforkedProgramHearsOfSocketsThatItLacks) {
  expect_program_hears(a, b, [](char* const* arguments) {
    const pid_t child = vfork();
    if (child == 0) _exit(execv(arguments[0], arguments));
    return child;
  });
}

HEAVY_CASE(SharedEpoll, SpawnedProgramHearsOfSocketsThatItLacks) {
  expect_program_hears(a, b, [](char* const* arguments) {
    pid_t child = 0;
    EXPECT_EQ(posix_spawn(&child, arguments[0], nullptr, nullptr, arguments, environ), 0);
    return child;
  });
}

HEAVY_CASE(SharedEpoll, AnotherProgramsRegistrationOutlivesIt) {
  const int epoll = epoll_create1(0);
  EXPECT_EQ(run_epoll_user(epoll, "add " + std::to_string(b)), 0);
  keep_busy(a, b);
  put_at_once(a, "x");
  EXPECT_EQ(wait_for(epoll), readable(b));
}

HEAVY_CASE(SharedEpoll, ChildHearsOfASocketThatOnlyItsParentHolds) {
  const int epoll = epoll_create1(0);
  const Pair signal = unix_pair();
  const pid_t child = in_child([&] {
    EXPECT_EQ(wait_for(epoll), Found{});
    put(signal.b, "x");
    EXPECT_TAKES(signal.b, "x");
    EXPECT_EQ(wait_for(epoll), readable(7));
  });
  EXPECT_TAKES(signal.a, "x");
  const Pair late = new_pair();
  EXPECT_GIVES(control(epoll, EPOLL_CTL_ADD, late.b, EPOLLIN, 7), 0);
  keep_busy(late.a, late.b);
  put(late.a, "x");
  put(signal.a, "x");
  EXPECT_EQ(exit_status(child), 0);
  EXPECT_TAKES(late.b, "x");
  warm_up(late.a, late.b);
}

HEAVY_CASE(SharedEpoll, ChildHearsOfOldBytesOnASocketThatItLacks) {
  const int epoll = epoll_create1(0);
  const Pair gate = unix_pair();
  const pid_t child = in_child([&] {
    EXPECT_TAKES(gate.b, "x");
    EXPECT_EQ(wait_for(epoll, 5000), readable(7));
  });
  const Pair late = new_pair();
  EXPECT_GIVES(control(epoll, EPOLL_CTL_ADD, late.b, EPOLLIN, 7), 0);
  EXPECT_SENDS(write(late.a, "old", 3), 3);
  put(gate.a, "x");
  EXPECT_EQ(exit_status(child), 0);
  EXPECT_TAKES(late.b, "old");
}

HEAVY_CASE(SharedEpoll, ChildThatOnlyHoldsTheSetLetsNewSocketsUseRings) {
  const int epoll = set_with(b, EPOLLIN, 7);
  const Pair gate = unix_pair();
  const pid_t child = in_child([&] { EXPECT_TAKES(gate.b, "x"); });
  const Pair late = new_pair();
  EXPECT_GIVES(control(epoll, EPOLL_CTL_ADD, late.b, EPOLLIN, 8), 0);
  put_at_once(a, "x");
  EXPECT_SENDS(write(late.a, "x", 1), 1);
  EXPECT_EQ(wait_for(epoll), (Found{{7, EPOLLIN}, {8, EPOLLIN}}));
  put(gate.a, "x");
  EXPECT_EQ(exit_status(child), 0);
}

// As Erlang's helper does.
HEAVY_CASE(SharedEpoll, ProgramThatClosesTheSetLeavesItsRingsAlone) {
  const int epoll = epoll_create1(0);
  const Pair gate = unix_pair();
  const pid_t child = in_child([&] {
    must(dup2(gate.b, STDIN_FILENO), "dup2");
    execl(EPOLL_USER_PROGRAM, "user", std::to_string(epoll).c_str(), "close", nullptr);
  });
  EXPECT_TAKES(gate.a, "x");
  const Pair late = new_pair();
  EXPECT_GIVES(control(epoll, EPOLL_CTL_ADD, late.b, EPOLLIN, 8), 0);
  EXPECT_SENDS(write(late.a, "x", 1), 1);
  EXPECT_EQ(wait_for(epoll), readable(8));
  put(gate.a, "x");
  EXPECT_EQ(exit_status(child), 0);
}

// As a daemon's does, when its parent has made the set.
HEAVY_CASE(SharedEpoll, ChildGetsRingsInASetThatItsParentNoLongerUses) {
  const int epoll = epoll_create1(0);
  EXPECT_EQ(exit_status(in_child([&] {
              const Pair own = new_pair();
              EXPECT_GIVES(control(epoll, EPOLL_CTL_ADD, own.b, EPOLLIN, 8), 0);
              EXPECT_SENDS(write(own.a, "x", 1), 1);
              EXPECT_EQ(wait_for(epoll), readable(8));
            })),
            0);
}

HEAVY_CASE(SharedEpoll, ChildThatHasClosedAWatchedSocketHearsItsNextOnes) {
  const int epoll = set_with(b, EPOLLIN, 7);
  EXPECT_EQ(exit_status(in_child([&] {
              const int listener = new_listener();
              for (const int inherited : {a, b, epoll}) close(inherited);
              const int one = new_socket();
              must(connect_to(one, listener), "connect");
              const int other = accept(listener, nullptr, nullptr);
              const int set = set_with(one, EPOLLONESHOT, one);
              must(control(set, EPOLL_CTL_ADD, other, EPOLLONESHOT, other), "epoll_ctl");
              const auto goes_by_ring = [set](int from, int to) {
                const uint64_t before = ring_bytes_written();
                must(control(set, EPOLL_CTL_MOD, to, EPOLLIN | EPOLLONESHOT, to), "epoll_ctl");
                put_at_once(from, "x");
                EXPECT_EQ(wait_for(set, 5000), readable(to));
                EXPECT_TAKES(to, "x");
                return ring_bytes_written() > before;
              };
              const auto exchange = [&] {
                const bool there = goes_by_ring(one, other);
                return goes_by_ring(other, one) && there;
              };
              for (int round = 0; round < 50 && !testing::Test::HasFailure(); ++round) exchange();
              // A one-shot moves to rings only when it is armed again, however late its slot comes.
              if (run.state != State::kKernel && run.state != State::kTcp) EXPECT_TRUE(eventually(exchange));
              warm_up(one, other);
            })),
            0);
}

// As a daemon does.
HEAVY_CASE(SharedEpoll, ChildReturnsToRingsWithAWatchedSocketOnceItsParentHasGone) {
  const Pair done = unix_pair();
  EXPECT_EQ(exit_status(in_child([&] {
              const Pair own = new_pair();
              const int epoll = set_with(own.b, EPOLLIN, 8);
              in_child([&] {
                EXPECT_EQ(wait_for(epoll), Found{});
                warm_up(own.a, own.b);
                EXPECT_SENDS(write(own.a, "x", 1), 1);
                EXPECT_EQ(wait_for(epoll, 5000), readable(8));
                put_at_once(done.b, testing::Test::HasFailure() ? "n" : "y");
              });
            })),
            0);
  EXPECT_TAKES(done.a, "y");
}

CASE(SharedEpoll, SleeperOutlastsAFork) {
  const int epoll = set_with(b, EPOLLIN, 7);
  const auto fork_and_write = [&] {
    EXPECT_EQ(exit_status(in_child([] {})), 0);
    const Pair late = new_pair();
    control(epoll, EPOLL_CTL_ADD, late.b, EPOLLIN, 8);
    EXPECT_SENDS(write(late.a, "x", 1), 1);
  };
  EXPECT_EQ(meanwhile([&] { return wait_for(epoll, -1) == readable(8); }, fork_and_write), 1);
}

CASE(SameData, SocketAndCounterAreReportedApart) {
  const int counter = eventfd(0, 0);
  const int epoll = set_with(counter, EPOLLIN, 7);
  control(epoll, EPOLL_CTL_ADD, b, EPOLLIN | EPOLLONESHOT, 7);
  eventfd_write(counter, 1);
  EXPECT_EQ(wait_for(epoll), readable(7));
  put(a, "hello");
  EXPECT_EQ(wait_for(epoll).size(), 2U);
  EXPECT_EQ(wait_for(epoll), readable(7));
}

CASE(SameData, CounterDoesNotTakeOnTheSocketsMask) {
  const int epoll = set_with(eventfd(1, 0), EPOLLIN, 7);
  control(epoll, EPOLL_CTL_ADD, b, EPOLLIN | EPOLLRDHUP, 7);
  put(a, "hello");
  EXPECT_GIVES(shutdown(a, SHUT_WR), 0);
  EXPECT_EQ(exit_status(in_child([] {})), 0);
  std::multiset<uint32_t> masks;
  for (const auto& [data, events] : wait_for(epoll)) masks.insert(events);
  EXPECT_EQ(masks, (std::multiset<uint32_t>{EPOLLIN, EPOLLIN | EPOLLRDHUP}));
}

CASE(SameData, EachOneShotFiresOnce) {
  const int epoll = set_with(a, EPOLLOUT | EPOLLONESHOT, 7);
  control(epoll, EPOLL_CTL_ADD, b, EPOLLIN | EPOLLONESHOT, 7);
  EXPECT_EQ(wait_for(epoll), (Found{{7, EPOLLOUT}}));
  put(a, "hello");
  EXPECT_EQ(wait_for(epoll), readable(7));
  EXPECT_GIVES(shutdown(a, SHUT_WR), 0);
  EXPECT_EQ(wait_for(epoll), Found{});
}

CASE(SameData, ManyRegistrations) {
  const int epoll = epoll_create1(0);
  put(a, "hello");
  for (int i = 0; i < 20; ++i) control(epoll, EPOLL_CTL_ADD, dup(b), EPOLLIN, 0);
  EXPECT_EQ(wait_for(epoll).count(0), 20U);
}

CASE(SameData, ArrayPastTheCountIsLeftAlone) {
  const int epoll = set_with(b, EPOLLIN | EPOLLOUT, 7);
  put(a, "hello");
  epoll_event events[4] = {};
  EXPECT_GIVES(epoll_wait(epoll, events, 4, 0), 1);
  for (int index = 1; index < 4; ++index) EXPECT_EQ(events[index].data.u64 | events[index].events, 0U);
}

}  // namespace
}  // namespace nearwire::differential
