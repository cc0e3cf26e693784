// epoll: level, edge, one-shot and exclusive modes; nested, duplicated and shared sets.
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <set>
#include <thread>

#include "harness/epoll_calls.hpp"
#include "harness/suite.hpp"

namespace nearwire::differential {
namespace {

constexpr uint32_t kEdgeIn = EPOLLIN | EPOLLET;

CASE(Epoll, LevelReportsUntilDrained) {
  const int epoll = watching(b, EPOLLIN);
  EXPECT_GIVES(events(epoll), 0);
  put(a, "hello");
  EXPECT_GIVES(events(epoll), EPOLLIN);
  EXPECT_TAKES(b, "hel");
  EXPECT_GIVES(events(epoll), EPOLLIN);
  EXPECT_TAKES(b, "lo");
  EXPECT_GIVES(events(epoll), 0);
}

// As libevent's buffered sockets do for every message.
CASE(Epoll, InterestInRoomComesAndGoes) {
  const int epoll = watching(b, EPOLLIN);
  for (int round = 0; round < 3; ++round) {
    EXPECT_GIVES(control(epoll, EPOLL_CTL_MOD, b, EPOLLIN | EPOLLOUT), 0);
    EXPECT_GIVES(events(epoll), EPOLLOUT);
    put(a, "ask");
    EXPECT_GIVES(events(epoll), EPOLLIN | EPOLLOUT);
    EXPECT_TAKES(b, "ask");
    put(b, "answer");
    EXPECT_GIVES(control(epoll, EPOLL_CTL_MOD, b, EPOLLIN), 0);
    EXPECT_GIVES(events(epoll), 0);
    EXPECT_TAKES(a, "answer");
  }
}

CASE(Epoll, InterestInRoomReachesWhoeverWaits) {
  const int epoll = watching(b, EPOLLIN);
  const auto want_room = [&] { EXPECT_GIVES(control(epoll, EPOLL_CTL_MOD, b, EPOLLIN | EPOLLOUT), 0); };
  EXPECT_GIVES(meanwhile([&] { return events(epoll, -1); }, want_room), EPOLLOUT);
  EXPECT_GIVES(mask(epoll, POLLIN), POLLIN);
  const int outer = watching(epoll, EPOLLIN);
  EXPECT_GIVES(events(outer), EPOLLIN);
  EXPECT_GIVES(control(epoll, EPOLL_CTL_MOD, b, EPOLLIN), 0);
  EXPECT_GIVES(events(outer), 0);
  EXPECT_GIVES(meanwhile([&] { return events(outer, -1); }, want_room), EPOLLIN);
}

CASE(Epoll, SetThatWasSleptOnPollsReadableOnlyForEvents) {
  const int epoll = watching(b, EPOLLIN);
  EXPECT_GIVES(events(epoll, 1), 0);
  put(a, "hello");
  EXPECT_TAKES(b, "hello");
  EXPECT_GIVES(mask(epoll, POLLIN), 0);
  EXPECT_GIVES(meanwhile([&] { return events(epoll, -1); }, [&] { put(a, "x"); }), EPOLLIN);
  EXPECT_GIVES(mask(epoll, POLLIN), POLLIN);
  EXPECT_TAKES(b, "x");
  EXPECT_GIVES(mask(epoll, POLLIN), 0);
}

CASE(Epoll, InterestInRoomIsInherited) {
  const int epoll = watching(b, EPOLLIN);
  EXPECT_GIVES(control(epoll, EPOLL_CTL_MOD, b, EPOLLIN | EPOLLOUT), 0);
  EXPECT_EQ(exit_status(in_child([&] { EXPECT_GIVES(events(epoll), EPOLLOUT); })), 0);
  EXPECT_GIVES(events(epoll), EPOLLOUT);
}

CASE(Epoll, ReportsAnotherKindOfFileOnce) {
  const int epoll = watching(b, EPOLLIN);
  const int counter = must(eventfd(0, 0), "eventfd");
  must(control(epoll, EPOLL_CTL_ADD, counter, EPOLLIN), "epoll_ctl");
  EXPECT_GIVES(events(epoll, 1), 0);
  put(a, "x");
  EXPECT_TAKES(b, "x");
  must(eventfd_write(counter, 1), "eventfd_write");
  epoll_event found[2]{};
  EXPECT_GIVES(wait_for(epoll, found, std::size(found), 0), 1);
}

CASE(Epoll, AddReportsWhatIsAlreadyThere) {
  put(a, "hello");
  EXPECT_GIVES(events(watching(b, EPOLLIN | EPOLLOUT)), EPOLLIN | EPOLLOUT);
  EXPECT_GIVES(events(watching(b, kEdgeIn)), EPOLLIN);
  EXPECT_GIVES(events(watching(b, EPOLLOUT)), EPOLLOUT);
  EXPECT_GIVES(events(watching(b, EPOLLRDNORM)), EPOLLRDNORM);
  EXPECT_GIVES(events(watching(b, 0)), 0);
}

CASE(Epoll, WakesASleeper) {
  for (const uint32_t mode : {uint32_t{EPOLLIN}, kEdgeIn}) {
    const int epoll = watching(b, mode);
    EXPECT_GIVES(meanwhile([&] { return events(epoll, -1); }, [&] { put(a, "x"); }), EPOLLIN);
    EXPECT_TAKES(b, "x");
  }
}

CASE(Epoll, EdgeFiresOnEveryArrivalAndOnMod) {
  const int epoll = watching(b, kEdgeIn | EPOLLOUT);
  EXPECT_GIVES(events(epoll), EPOLLOUT);
  put(a, "hello");
  EXPECT_GIVES(events(epoll), EPOLLIN | EPOLLOUT);
  EXPECT_GIVES(events(epoll), 0);
  EXPECT_TAKES(b, "he");
  EXPECT_GIVES(events(epoll), 0);
  put(a, "again");
  EXPECT_GIVES(events(epoll), EPOLLIN | EPOLLOUT);
  EXPECT_GIVES(control(epoll, EPOLL_CTL_MOD, b, kEdgeIn), 0);
  EXPECT_GIVES(events(epoll), EPOLLIN);
  EXPECT_GIVES(events(epoll), 0);
}

CASE(Epoll, EdgeFiresAgainWhenTheLowWaterMarkIsSet) {
  const int epoll = watching(b, kEdgeIn);
  put(a, "hello");
  EXPECT_GIVES(events(epoll), EPOLLIN);
  set_option(b, SO_RCVLOWAT, 1);
  EXPECT_GIVES(events(epoll), EPOLLIN);
}

CASE(Epoll, EdgeForDrainedBytesIsDropped) {
  const int epoll = watching(b, kEdgeIn);
  put(a, "hello");
  EXPECT_TAKES(b, "hello");
  EXPECT_GIVES(events(epoll), 0);
}

CASE(Epoll, EdgeReaderMayTakeAShortReadAsDrained) {
  const int epoll = watching(b, kEdgeIn);
  const size_t written = fill(a);
  std::string received;
  std::string piece(100'000, 0);
  while (received.size() < written) {
    ASSERT_EQ(events(epoll, 10'000), EPOLLIN) << "stalled at " << received.size() << " of " << written;
    for (ssize_t count = std::ssize(piece); count == std::ssize(piece);) {
      count = recv(b, piece.data(), piece.size(), MSG_DONTWAIT);
      received.append(piece, 0, std::max<ssize_t>(count, 0));
    }
  }
  EXPECT_TRUE(same_bytes(received, pattern(written)));
}

CASE(Epoll, EdgeForRoomToWrite) {
  const size_t written = fill_to_the_brim(a);
  const int epoll = watching(a, EPOLLOUT | EPOLLET);
  EXPECT_GIVES(events(epoll), 0);
  EXPECT_TAKES(b, pattern(written));
  EXPECT_GIVES(events(epoll, 10'000), EPOLLOUT);
}

CASE(Epoll, ReportsHangUpsAndErrors) {
  const int epoll = watching(b, kEdgeIn | EPOLLRDHUP);
  const int silent = watching(b, 0);
  put(a, "hello");
  EXPECT_GIVES(shutdown(a, SHUT_WR), 0);
  EXPECT_GIVES(events(epoll), EPOLLIN | EPOLLRDHUP);
  EXPECT_GIVES(events(silent), 0);
  close_with_reset(a);
  EXPECT_GIVES(events(epoll), EPOLLIN | EPOLLRDHUP | EPOLLHUP | EPOLLERR);
  EXPECT_GIVES(events(silent), EPOLLHUP | EPOLLERR);
  EXPECT_TAKES(b, "hello");
}

CASE(Epoll, OneShotIsSilentUntilMod) {
  const int epoll = watching(b, EPOLLIN | EPOLLONESHOT);
  put(a, "hello");
  EXPECT_GIVES(events(epoll), EPOLLIN);
  put(a, "again");
  EXPECT_GIVES(events(epoll), 0);
  EXPECT_GIVES(control(epoll, EPOLL_CTL_MOD, b, EPOLLIN | EPOLLONESHOT), 0);
  EXPECT_GIVES(events(epoll), EPOLLIN);
  close_with_reset(a);
  EXPECT_GIVES(events(epoll), 0);
  EXPECT_GIVES(control(epoll, EPOLL_CTL_ADD, b, EPOLLIN), -EEXIST);
}

CASE(Epoll, OneShotFiredByTheKernelSilencesLaterData) {
  const int epoll = watching(b, EPOLLIN | EPOLLOUT | EPOLLONESHOT);
  EXPECT_GIVES(events(epoll), EPOLLOUT);
  put(a, "hello");
  EXPECT_GIVES(events(epoll), 0);
}

CASE(Epoll, ControlErrors) {
  const int epoll = watching(b, EPOLLIN);
  put(a, "hello");
  EXPECT_GIVES(control(epoll, EPOLL_CTL_MOD, a, EPOLLIN), -ENOENT);
  EXPECT_GIVES(control(a, EPOLL_CTL_ADD, b, EPOLLIN), -EINVAL);
  EXPECT_GIVES(control(epoll, EPOLL_CTL_MOD, b, EPOLLIN | EPOLLEXCLUSIVE), -EINVAL);
  EXPECT_GIVES(epoll_ctl(epoll, EPOLL_CTL_MOD, b, nullptr), -EFAULT);
  epoll_event event{};
  EXPECT_GIVES(epoll_wait(epoll, &event, 0, 0), -EINVAL);
  EXPECT_GIVES(epoll_wait(epoll, reinterpret_cast<epoll_event*>(const_cast<char*>("read-only memory")), 1, 0),
               -EFAULT);
  EXPECT_GIVES(events(epoll), EPOLLIN);
  EXPECT_GIVES(epoll_ctl(epoll, EPOLL_CTL_DEL, b, nullptr), 0);
  EXPECT_GIVES(events(epoll), 0);
  EXPECT_GIVES(epoll_ctl(epoll, EPOLL_CTL_DEL, b, nullptr), -ENOENT);
}

CASE(Epoll, Exclusive) {
  const int epoll = watching(b, EPOLLIN | EPOLLEXCLUSIVE);
  EXPECT_GIVES(meanwhile([&] { return events(epoll, -1); }, [&] { put(a, "x"); }), EPOLLIN);
  EXPECT_GIVES(control(epoll, EPOLL_CTL_MOD, b, EPOLLIN), -EINVAL);
  EXPECT_GIVES(events(epoll), EPOLLIN);
}

CASE(Epoll, RegistrationBeforeConnect) {
  const int listener = new_listener();
  const int client = new_socket();
  const int epoll = watching(client, kEdgeIn);
  EXPECT_GIVES(connect_to(client, listener), 0);
  const int accepted = accept(listener, nullptr, nullptr);
  warm_up(client, accepted);
  EXPECT_GIVES(events(epoll), 0);
  EXPECT_SENDS(write(accepted, "x", 1), 1);
  EXPECT_GIVES(events(epoll), EPOLLIN);
}

CASE(Epoll, RegistrationOutlivesCloseWhileADuplicateExists) {
  const int epoll = watching(b, EPOLLIN);
  put(a, "hello");
  const int copy = dup(b);
  EXPECT_GIVES(close(b), 0);
  EXPECT_GIVES(events(epoll), EPOLLIN);
  EXPECT_GIVES(close(copy), 0);
  EXPECT_GIVES(events(epoll), 0);
}

CASE(Epoll, DuplicatesRegisterApart) {
  const int epoll = watching(b, EPOLLIN);
  const int copy = dup(b);
  EXPECT_GIVES(control(epoll, EPOLL_CTL_ADD, copy, EPOLLIN), 0);
  put(a, "hello");
  epoll_event found[4];
  EXPECT_GIVES(epoll_wait(epoll, found, 4, 0), 2);
  EXPECT_GIVES(epoll_ctl(epoll, EPOLL_CTL_DEL, b, nullptr), 0);
  EXPECT_GIVES(epoll_wait(epoll, found, 4, 0), 1);
  EXPECT_EQ(static_cast<int>(found[0].data.u64), copy);
}

CASE(Epoll, TwoSetsEachSeeTheEdge) {
  const int sets[] = {watching(b, kEdgeIn), watching(b, kEdgeIn)};
  put(a, "hello");
  for (const int epoll : sets) EXPECT_GIVES(events(epoll), EPOLLIN);
  for (const int epoll : sets) EXPECT_GIVES(events(epoll), 0);
}

CASE(Epoll, DuplicatedSetIsTheSameSet) {
  const int epoll = watching(b, kEdgeIn);
  const int copy = dup(epoll);
  put(a, "hello");
  EXPECT_GIVES(events(copy), EPOLLIN);
  EXPECT_GIVES(events(epoll), 0);
  EXPECT_GIVES(close(epoll), 0);
  put(a, "again");
  EXPECT_GIVES(events(copy), EPOLLIN);
}

CASE(Epoll, SetPollsReadable) {
  const int epoll = watching(b, EPOLLIN);
  EXPECT_GIVES(mask(epoll), 0);
  put(a, "hello");
  EXPECT_GIVES(mask(epoll), kIn);
  EXPECT_TAKES(b, "hello");
  EXPECT_GIVES(mask(epoll), 0);
  EXPECT_GIVES(meanwhile([&] { return mask(epoll, kIn, -1); }, [&] { put(a, "x"); }), kIn);
  EXPECT_GIVES(events(epoll), EPOLLIN);
}

CASE(Epoll, NestedSets) {
  const int inner = watching(b, EPOLLIN);
  const int outer = watching(inner, EPOLLIN);
  EXPECT_GIVES(events(outer), 0);
  put(a, "hello");
  EXPECT_GIVES(events(outer), EPOLLIN);
  EXPECT_GIVES(events(inner), EPOLLIN);
  EXPECT_TAKES(b, "hello");
  EXPECT_GIVES(events(outer), 0);
  EXPECT_GIVES(meanwhile([&] { return events(outer, -1); }, [&] { put(a, "x"); }), EPOLLIN);
}

CASE(Epoll, NestingASetWithUnreadBytes) {
  const int inner = watching(b, EPOLLIN);
  put(a, "hello");
  step();
  EXPECT_GIVES(events(watching(watching(inner, EPOLLIN), EPOLLIN)), EPOLLIN);
  EXPECT_TAKES(b, "hello");
}

CASE(Epoll, AddOrModInAnotherThreadWakesTheSleeper) {
  put(a, "hello");
  const int epoll = epoll_create1(0);
  for (const int operation : {EPOLL_CTL_ADD, EPOLL_CTL_MOD}) {
    EXPECT_GIVES(meanwhile([&] { return events(epoll, -1); },
                           [&] { EXPECT_GIVES(control(epoll, operation, b, EPOLLIN | EPOLLONESHOT), 0); }),
                 EPOLLIN);
  }
}

CASE(Epoll, SleeperSeesASocketThatMovesToRingsMeanwhile) {
  const int epoll = epoll_create1(0);
  EXPECT_GIVES(meanwhile([&] { return events(epoll, -1); },
                         [&] {
                           const Pair late = new_pair();
                           EXPECT_GIVES(control(epoll, EPOLL_CTL_ADD, late.b, EPOLLIN), 0);
                           put(late.a, "x");
                         }),
               EPOLLIN);
}

HEAVY_CASE(Epoll, ThreadsShareAOneShotSet) {
  constexpr int kRequests = 3000;
  const int epoll = watching(b, EPOLLIN | EPOLLONESHOT);
  std::atomic<int> serving = 0;
  std::vector<std::jthread> servers(4);
  for (std::jthread& server : servers) {
    server = std::jthread([&] {
      for (ssize_t count = 1; count > 0;) {
        char byte = 0;
        events(epoll, -1);
        EXPECT_EQ(++serving, 1);
        count = recv(b, &byte, 1, MSG_DONTWAIT);
        EXPECT_GE(count, 0) << "an event with nothing to read";
        if (count > 0) must(write(b, &byte, 1), "write");
        --serving;
        control(epoll, EPOLL_CTL_MOD, b, EPOLLIN | EPOLLONESHOT);
      }
    });
  }
  const RingWatch watch;
  for (int i = 0; i < kRequests; ++i) {
    must(write(a, "x", 1), "write");
    EXPECT_EQ(read(a, scratch, 9), 1);
  }
  EXPECT_TRUE(watch.carried(kRequests));
  shutdown(a, SHUT_WR);
}

CASE(Epoll, LevelEventWakesEverySleeper) {
  const int epoll = watching(b, EPOLLIN);
  const auto sleep_on_set = [&] { return events(epoll, -1); };
  EXPECT_GIVES(
      meanwhile(sleep_on_set, [&] { EXPECT_EQ(meanwhile(sleep_on_set, [&] { put(a, "x"); }), EPOLLIN); }),
      EPOLLIN);
}

CASE(Epoll, SleepersInDifferentCallsEachGetTheirOwn) {
  const Pair other = new_pair();
  const int epoll = watching(b, EPOLLIN);
  const auto wake_both = [&] {
    put(other.a, "x");
    put(a, "y");
  };
  EXPECT_GIVES(
      meanwhile([&] { return events(epoll, -1); },
                [&] { EXPECT_EQ(meanwhile([&] { return mask(other.b, kIn, -1); }, wake_both), kIn); }),
      EPOLLIN);
}

CASE(Epoll, BusySocketsStarveNothing) {
  const int epoll = watching(b, EPOLLIN);
  put(a, "never read");
  const Pair other = new_pair();
  put(other.a, "never read");
  const int listener = new_listener();
  connect_to(new_socket(), listener);
  const std::set<int> members = {b, other.b, listener, eventfd(1, 0)};
  for (const int member : members) control(epoll, EPOLL_CTL_ADD, member, EPOLLIN);
  step();
  std::set<int> seen;
  for (int turn = 0; turn < 200; ++turn) {
    epoll_event event{};
    ASSERT_EQ(epoll_wait(epoll, &event, 1, -1), 1);
    seen.insert(static_cast<int>(event.data.u64));
  }
  EXPECT_EQ(seen, members);
}

CASE(Epoll, OneWaitReportsSocketsAndOthersTogether) {
  const int epoll = watching(b, EPOLLIN);
  const int counter = eventfd(0, 0);
  control(epoll, EPOLL_CTL_ADD, counter, EPOLLIN);
  put(a, "hello");
  EXPECT_GIVES(events(epoll), EPOLLIN);
  eventfd_write(counter, 1);
  epoll_event found[4];
  const timespec now{};
  EXPECT_GIVES(epoll_pwait2(epoll, found, 4, &now, nullptr), 2);
}

CASE(Epoll, ReusedDescriptorStartsUnregistered) {
  const int epoll = watching(b, EPOLLIN);
  put(a, "hello");
  const Pair other = new_pair();
  EXPECT_GIVES(dup2(other.b, b), b);
  put(other.a, "x");
  EXPECT_GIVES(events(epoll), 0);
  EXPECT_GIVES(control(epoll, EPOLL_CTL_ADD, b, EPOLLIN), 0);
  EXPECT_GIVES(events(epoll), EPOLLIN);
}

CASE(Epoll, AnEdgeOfBytesThatWereReadOutlivesTheRings) {
  const int epoll = epoll_create1(EPOLL_CLOEXEC);
  epoll_event event{EPOLLIN | EPOLLOUT | EPOLLET, {}};
  must(epoll_ctl(epoll, EPOLL_CTL_ADD, b, &event), "epoll_ctl");
  warm_up(a, b);
  EXPECT_GIVES(epoll_wait(epoll, &event, 1, 0), 1);
  put(a, "read");
  EXPECT_TAKES(b, "read");
  put(b, "unread");
  set_option(b, SO_RCVLOWAT, 21);
  EXPECT_GIVES(epoll_wait(epoll, &event, 1, 0), 1);
}

CASE(Epoll, ChildWaitsOnAnInheritedSet) {
  const int epoll = watching(b, EPOLLIN);
  put(a, "hello");
  EXPECT_EQ(exit_status(in_child([&] {
              EXPECT_GIVES(events(epoll), EPOLLIN);
              EXPECT_TAKES(b, "hello");
            })),
            0);
  EXPECT_GIVES(events(epoll), 0);
  keep_busy(a, b);
  put(a, "x");
  EXPECT_GIVES(events(epoll), EPOLLIN);
}

CASE(Epoll, AFiredOneShotStaysSilentWhileAChildHoldsTheSocket) {
  const int epoll = watching(b, EPOLLIN | EPOLLONESHOT);
  const Pair gate = unix_pair();
  put(a, "hello");
  EXPECT_GIVES(events(epoll), EPOLLIN);
  EXPECT_TAKES(b, "hello");
  const pid_t child = in_child([&] {
    close(a);
    must(write(gate.b, "x", 1), "write");
    must(read(gate.b, scratch, 1), "read");
  });
  must(read(gate.a, scratch, 1), "read");
  close(b);
  close_with_reset(a);
  EXPECT_GIVES(events(epoll, 50), 0);
  must(write(gate.a, "x", 1), "write");
  EXPECT_EQ(exit_status(child), 0);
}

}  // namespace
}  // namespace nearwire::differential
