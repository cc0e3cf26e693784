// A child holds its parent's sockets and their unread bytes. They return to rings once it has let go of them.
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <fstream>

#include "harness/run.hpp"

namespace nearwire::differential {
namespace {

// A child that waits for `go`, and then runs its body.
class Bystander {
 public:
  explicit Bystander(
      const std::function<void()>& body = [] {}, const std::function<void()>& at_birth = [] {})
      : child_(in_child([&] {
          at_birth();
          put_at_once(gate_.b, "x");
          EXPECT_TAKES(gate_.b, "x");
          body();
        })) {
    EXPECT_TAKES(gate_.a, "x");
  }

  // This process makes no call on any TCP socket until the child has ended.
  void go() const {
    put_at_once(gate_.a, "x");
    EXPECT_EQ(exit_status(child_), 0);
  }

 private:
  Pair gate_ = unix_pair();
  pid_t child_;
};

void expect_on_rings(int a, int b) {
  for (int round = 0; round < 3; ++round) {
    EXPECT_SENDS(write(a, "request", 7), 7);
    EXPECT_TAKES(b, "request");
    EXPECT_SENDS(write(b, "reply", 5), 5);
    EXPECT_TAKES(a, "reply");
  }
}

// Whether any channel that this process maps has these bytes.
bool can_see(std::string_view secret) {
  std::ifstream maps("/proc/self/maps");
  const int memory = must(open("/proc/self/mem", O_RDONLY), "open");
  for (std::string line; std::getline(maps, line);) {
    if (line.find("nearwire-channel") == std::string::npos && line.find("/dev/dax") == std::string::npos)
      continue;
    const uint64_t start = std::stoull(line, nullptr, 16);
    std::string bytes(std::stoull(line.substr(line.find('-') + 1), nullptr, 16) - start, '\0');
    must(pread(memory, bytes.data(), bytes.size(), static_cast<off_t>(start)), "pread");
    if (bytes.find(secret) != std::string::npos) return true;
  }
  return false;
}

void expect_back_on_rings(int a, int b) {
  warm_up(a, b);
  expect_on_rings(a, b);
}

CASE(Child, ThatNeverUsesTheSocketLetsItReturnToRings) {
  const Bystander first;
  const Bystander second;
  put(a, "one ");
  first.go();
  put(a, "two");
  second.go();
  EXPECT_TAKES(b, "one two");
  expect_back_on_rings(a, b);
}

CASE(Child, ThatBecomesAProgramWithoutTheSocketLetsItReturnToRings) {
  for (const int socket : {a, b}) fcntl(socket, F_SETFD, FD_CLOEXEC);
  EXPECT_EQ(exit_status(in_child([] { execl("/bin/true", "true", nullptr); })), 0);
  expect_back_on_rings(a, b);
  EXPECT_GIVES(system("true"), 0);
  expect_on_rings(a, b);
}

CASE(Child, ThatClosesEverythingAtOnceLetsItReturnToRings) {
  EXPECT_EQ(exit_status(in_child([] { closefrom(STDERR_FILENO + 1); })), 0);
  expect_back_on_rings(a, b);
}

CASE(Child, ThatUsesOneConnectionLetsAnotherReturnToRings) {
  const Pair other = new_pair();
  put_at_once(other.a, "hello");
  Bystander([&] { EXPECT_TAKES(other.b, "hello"); }).go();
  expect_back_on_rings(a, b);
}

CASE(Child, ReadsWhatCameAfterItsBirthWhileItsParentMakesNoCall) {
  const Bystander child([&] { EXPECT_TAKES(b, "two "); });
  put(a, "one two three");
  EXPECT_TAKES(b, "one ");
  child.go();
  put(a, " four");
  EXPECT_TAKES(b, "three four");
  warm_up(a, b);
}

CASE(Child, SeesUnreadBytesByPollAndFionread) {
  const Bystander polling([&] { EXPECT_EQ(mask(b), kIn | kOut); });
  const Bystander counting([&] { EXPECT_EQ(ioctl_value(b, FIONREAD), 6); });
  put(a, "unread");
  polling.go();
  counting.go();
  EXPECT_TAKES(b, "unread");
}

CASE(Child, WritesBehindItsParentsUnreadBytes) {
  const Bystander child([&] { put(a, "two "); });
  put(a, "one ");
  child.go();
  put(a, "three");
  EXPECT_TAKES(b, "one two three");
}

CASE(Child, ReadsWhatItsParentClosedOn) {
  const Bystander child([&] {
    EXPECT_TAKES(b, "unread and more");
    put(b, "reply");
  });
  put(a, "unread");
  EXPECT_GIVES(close(b), 0);
  put(a, " and more");
  EXPECT_GIVES(mask(a), kOut);
  child.go();
  EXPECT_EQ(take(a, 100, MSG_WAITALL), "reply");
  EXPECT_GIVES(read(a, scratch, 1), 0);
}

CASE(Child, ThatIsTheLastToCloseOnUnreadBytesResets) {
  const Bystander child;
  put(a, "unread");
  EXPECT_GIVES(close(b), 0);
  child.go();
  EXPECT_GIVES(read(a, scratch, 1), -ECONNRESET);
}

CASE(Child, ReadsWhatItsParentWasKilledOn) {
  const Pair gate = unix_pair();
  pid_t parent = 0;
  const int survivor = connection_to_child_that(
      [&](int own) {
        if (fork() != 0) (void)raise(SIGKILL);
        EXPECT_TAKES(gate.b, "x");
        put(own, take(own, 100));
        _exit(0);
      },
      &parent);
  EXPECT_EQ(exit_status(parent), -SIGKILL);
  usleep(50'000);  // for the agent to hear of it
  EXPECT_GIVES(mask(survivor), kOut);
  put_at_once(gate.a, "x");
  EXPECT_EQ(take(survivor, 100, MSG_WAITALL), "unread");
  EXPECT_GIVES(read(survivor, scratch, 1), 0);
}

CASE(Child, ReadsWhatItsParentWasKilledOnAfterAShutdown) {
  const Pair gate = unix_pair();
  pid_t parent = 0;
  const int survivor = connection_to_child_that(
      [&](int own) {
        shutdown(own, SHUT_WR);
        if (fork() != 0) (void)raise(SIGKILL);
        put_at_once(gate.b, "x");
        EXPECT_TAKES(gate.b, "x");
        put_at_once(gate.b, take(own, 100));
        _exit(0);
      },
      &parent);
  EXPECT_EQ(exit_status(parent), -SIGKILL);
  EXPECT_TAKES(gate.a, "x");
  usleep(50'000);  // for the agent to hear of it
  EXPECT_GIVES(mask(survivor), kIn | kOut | kRdHup);
  put_at_once(gate.a, "x");
  EXPECT_TAKES(gate.a, "unread");
}

CASE(Child, AndItsProgramAndItsSiblingShareOnePosition) {
  const Bystander sibling([&] { EXPECT_TAKES(b, "three "); });
  const Bystander child([&] { execl(ECHO_PROGRAM, "echo", std::to_string(b).c_str(), "4", nullptr); });
  put(a, "one two three four");
  EXPECT_TAKES(b, "one ");
  child.go();
  sibling.go();
  EXPECT_TAKES(a, "two ");
  EXPECT_EQ(take(b, 100), "four");
  expect_rings_unless_rebuilt(a, b);
}

CASE(Child, ThatReadsEverythingLeavesItsParentTheEdge) {
  const int epoll = epoll_create1(EPOLL_CLOEXEC);
  epoll_event event{EPOLLIN | EPOLLOUT | EPOLLET, {}};
  must(epoll_ctl(epoll, EPOLL_CTL_ADD, b, &event), "epoll_ctl");
  warm_up(a, b);
  EXPECT_GIVES(epoll_wait(epoll, &event, 1, 0), 1);
  put(a, "unread");
  EXPECT_EQ(exit_status(in_child([&] { EXPECT_TAKES(b, "unread"); })), 0);
  EXPECT_GIVES(recv(b, scratch, 1, MSG_DONTWAIT), -EAGAIN);
  EXPECT_GIVES(epoll_wait(epoll, &event, 1, 0), 1);
}

CASE(Child, ThatReadsLeavesItsParentsLaterRegistrationAlone) {
  const int epoll = epoll_create1(EPOLL_CLOEXEC);
  epoll_event event{EPOLLIN | EPOLLOUT | EPOLLET, {}};
  must(epoll_ctl(epoll, EPOLL_CTL_ADD, b, &event), "epoll_ctl");
  warm_up(a, b);
  const Bystander child([&] { EXPECT_TAKES(b, "unread"); });
  event.events = EPOLLIN;
  must(epoll_ctl(epoll, EPOLL_CTL_MOD, b, &event), "epoll_ctl");
  put(a, "unread");
  child.go();
  EXPECT_GIVES(epoll_wait(epoll, &event, 1, 0), 0);
}

CASE(Child, ThatStandsByWhileAProgramReadsLeavesItsParentTheEdge) {
  const int epoll = epoll_create1(EPOLL_CLOEXEC);
  epoll_event event{EPOLLIN | EPOLLET, {}};
  must(epoll_ctl(epoll, EPOLL_CTL_ADD, b, &event), "epoll_ctl");
  warm_up(a, b);
  EXPECT_GIVES(epoll_wait(epoll, &event, 1, 0), 0);
  put(a, "one two");
  const Bystander child;
  const std::string number = std::to_string(b);
  const pid_t reader = vfork();
  if (reader == 0) _exit(execl(ECHO_PROGRAM, "echo", number.c_str(), "4", nullptr));
  EXPECT_EQ(exit_status(reader), 0);
  EXPECT_GIVES(epoll_wait(epoll, &event, 1, 0), 1);
  child.go();
}

// What `call` returns in the child of a vfork.
long in_vfork_child(const std::function<long()>& call) {
  static volatile long result;
  const pid_t child = vfork();
  if (child == 0) {
    result = call();
    _exit(0);
  }
  EXPECT_EQ(exit_status(child), 0);
  return result;
}

HEAVY_CASE(VforkChild, SeesUnreadBytesInEveryWay) {
  const int epoll = epoll_create1(EPOLL_CLOEXEC);
  epoll_event event{EPOLLIN, {}};
  const std::function<long()> looks[] = {
      [&] { return mask(b, kIn) == kIn; },
      [&] { return ioctl_value(b, FIONREAD) == 5; },
      [&] { return epoll_wait(epoll, &event, 1, 0); },
      [&] {
        fd_set readable{};
        FD_SET(b, &readable);
        timeval no_time{};
        return select(b + 1, &readable, nullptr, nullptr, &no_time);
      },
      [&] { return mask(dup(b), kIn) == kIn; },
      [&] { return recv(dup(dup(b)), scratch, 9, MSG_PEEK | MSG_DONTWAIT) == 5; },
  };
  for (const auto& look : looks) {
    // Each look has the bytes handed back, and that connection then stays on TCP.
    const Pair next = new_pair();
    std::tie(a, b) = std::tie(next.a, next.b);
    must(epoll_ctl(epoll, EPOLL_CTL_ADD, b, &event), "epoll_ctl");
    warm_up(a, b);
    put_at_once(a, "hello");
    EXPECT_EQ(in_vfork_child(look), 1) << "in way " << &look - looks;
    EXPECT_TAKES(b, "hello");
  }
}

CASE(VforkChild, HearsNothingOfAOneShotThatHasFired) {
  const int epoll = epoll_create1(EPOLL_CLOEXEC);
  epoll_event event{EPOLLIN | EPOLLONESHOT, {}};
  must(epoll_ctl(epoll, EPOLL_CTL_ADD, b, &event), "epoll_ctl");
  put(a, "hello");
  EXPECT_GIVES(epoll_wait(epoll, &event, 1, 0), 1);
  EXPECT_EQ(in_vfork_child([&] { return epoll_wait(epoll, &event, 1, 0); }), 0);
  EXPECT_TAKES(b, "hello");
}

CASE(VforkChild, ReadsACopyInOrder) {
  put(a, "one two");
  EXPECT_EQ(in_vfork_child([&] { return read(dup2(b, 70), scratch, 4); }), 4);
  EXPECT_EQ(std::string_view(scratch, 4), "one ");
  EXPECT_TAKES(b, "two");
}

CASE(Child, WhoseProgramReadsEverythingLeavesItsParentACleanClose) {
  const Bystander child([&] { execl(ECHO_PROGRAM, "echo", std::to_string(b).c_str(), "6", nullptr); });
  put(a, "unread");
  child.go();
  set_option(b, SO_OOBINLINE, 1);
  EXPECT_GIVES(close(b), 0);
  EXPECT_TAKES(a, "unread");
  EXPECT_GIVES(read(a, scratch, 1), 0);
}

HEAVY_CASE(Child, AndItsParentReadEachByteOnce) {
  constexpr uint32_t kNumbers = 3000;
  auto* times_read = static_cast<std::atomic<uint8_t>*>(
      mmap(nullptr, kNumbers, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  std::vector<uint32_t> numbers(kNumbers);
  for (uint32_t number = 0; number < kNumbers; ++number) numbers[number] = number;
  put(a, {reinterpret_cast<const char*>(numbers.data()), kNumbers * sizeof(uint32_t)});
  shutdown(a, SHUT_WR);
  const auto read_all = [&] {
    for (uint32_t number = 0; read(b, &number, sizeof number) == sizeof number;)
      ++times_read[number % kNumbers];
  };
  const pid_t child = in_child(read_all);
  read_all();
  EXPECT_EQ(exit_status(child), 0);
  EXPECT_EQ(std::count(times_read, times_read + kNumbers, 1), kNumbers);
}

HEAVY_CASE(Child, ThatIsKilledAtBirthCostsNoByteAndRingsReturn) {
  put(a, "unread");
  for (int round = 0; round < 20; ++round) {
    const pid_t child = in_child([] { pause(); });
    kill(child, SIGKILL);
    exit_status(child);
  }
  Bystander([&] { EXPECT_TAKES(b, "un"); }).go();
  EXPECT_TAKES(b, "read");
  warm_up(a, b);
  new_pair();
}

// The child keeps another connection to the same peer.
HEAVY_CASE(Child, ThatHasClosedASocketCannotSeeItsLaterBytes) {
  const Pair kept = new_pair();
  const Bystander child(
      [&] {
        EXPECT_FALSE(can_see("a later secret"));
        EXPECT_TAKES(kept.b, "for the child");
      },
      [&] { EXPECT_EQ(close(a) + close(b), 0); });
  warm_up(a, b);
  EXPECT_SENDS(write(a, "a later secret", 14), 14);
  put_at_once(kept.a, "for the child");
  EXPECT_EQ(can_see("a later secret"), run.state != State::kKernel && run.state != State::kTcp);
  child.go();
}

HEAVY_CASE(Child, ThatConnectsToItsParentStillReadsWhatItsParentClosedOn) {
  const int listener = new_listener();
  const Pair gate = unix_pair();
  put(a, "unread");
  const pid_t child = in_child([&] {
    const int own = new_socket();
    EXPECT_GIVES(connect_to(own, listener), 0);
    for (int round = 0; round < 100; ++round) {
      put_at_once(own, "x");
      EXPECT_TAKES(own, "x");
    }
    EXPECT_TAKES(gate.b, "x");
    EXPECT_TAKES(b, "unread");
  });
  const int served = must(accept(listener, nullptr, nullptr), "accept");
  for (int round = 0; round < 100; ++round) {
    EXPECT_TAKES(served, "x");
    put_at_once(served, "x");
  }
  EXPECT_GIVES(close(b), 0);
  put_at_once(gate.a, "x");
  EXPECT_EQ(exit_status(child), 0);
}

HEAVY_CASE(Child, CannotSeeTheConnectionsThatItsParentMakesLater) {
  const Bystander child([] { EXPECT_FALSE(can_see("a later secret")); });
  const Pair later = new_pair();
  EXPECT_SENDS(write(later.a, "a later secret", 14), 14);
  child.go();
  expect_back_on_rings(a, b);
}

CASE(Child, CannotSeeItsParentsChannel) {
  put(a, "a secret");
  Bystander([] { EXPECT_FALSE(can_see("a secret")); }).go();
  EXPECT_TAKES(b, "a secret");
}

// Its release would remove the mark by which its parent knows of it.
HEAVY_CASE(Child, ThatLocksAndUnlocksTheWholeSocketStillGetsItsBytes) {
  const Bystander child([&] { EXPECT_TAKES(b, "hello"); },
                        [&] {
                          EXPECT_GIVES(lockf(b, F_LOCK, 0), 0);
                          EXPECT_GIVES(lockf(b, F_ULOCK, 0), 0);
                        });
  keep_busy(a, b);
  put_at_once(a, "hello");
  child.go();
}

CASE(Child, SeesItsParentsLockOnTheSocketAsItWasSet) {
  put(a, "unread");
  const auto conflict_from = [&](off_t start) {
    struct flock lock {
      F_WRLCK, SEEK_SET, start, 0, 0
    };
    must(fcntl(b, F_GETLK, &lock), "fcntl");
    return std::tuple(lock.l_type, lock.l_start, lock.l_len);
  };
  Bystander([&] { EXPECT_EQ(conflict_from(3), std::tuple(F_UNLCK, 3, 0)); }).go();
  const struct flock to_the_end { F_WRLCK, SEEK_SET, 7, 0, 0 };
  EXPECT_GIVES(fcntl(b, F_SETLKW, &to_the_end), 0);
  Bystander([&] { EXPECT_EQ(conflict_from(3), std::tuple(F_WRLCK, 7, 0)); }).go();
  EXPECT_TAKES(b, "unread");
}

// These are born while their bytes lie in a ring.

CASE(ChildOfUnread, SeesUnreadBytesByPollAndFionread) {
  put(a, "unread");
  const Bystander polling([&] { EXPECT_EQ(mask(b), kIn | kOut); });
  const Bystander counting([&] { EXPECT_EQ(ioctl_value(b, FIONREAD), 6); });
  polling.go();
  counting.go();
  EXPECT_TAKES(b, "unread");
}

CASE(ChildOfUnread, WritesBehindItsParentsUnreadBytes) {
  put(a, "one ");
  const Bystander child([&] { put(a, "two "); });
  child.go();
  put(a, "three");
  EXPECT_TAKES(b, "one two three");
}

CASE(ChildOfUnread, ReadsWhatItsParentClosedOn) {
  put(a, "unread");
  const Bystander child([&] {
    EXPECT_TAKES(b, "unread and more");
    put(b, "reply");
  });
  EXPECT_GIVES(close(b), 0);
  put(a, " and more");
  EXPECT_GIVES(mask(a), kOut);
  child.go();
  EXPECT_EQ(take(a, 100, MSG_WAITALL), "reply");
  EXPECT_GIVES(read(a, scratch, 1), 0);
}

CASE(ChildOfUnread, ThatIsTheLastToCloseOnUnreadBytesResets) {
  put(a, "unread");
  const Bystander child;
  EXPECT_GIVES(close(b), 0);
  child.go();
  EXPECT_GIVES(read(a, scratch, 1), -ECONNRESET);
}

CASE(ChildOfUnread, AndItsProgramAndItsSiblingShareOnePosition) {
  put(a, "one two three four");
  const Bystander sibling([&] { EXPECT_TAKES(b, "three "); });
  const Bystander child([&] { execl(ECHO_PROGRAM, "echo", std::to_string(b).c_str(), "4", nullptr); });
  EXPECT_TAKES(b, "one ");
  child.go();
  sibling.go();
  EXPECT_TAKES(a, "two ");
  EXPECT_EQ(take(b, 100), "four");
  expect_rings_unless_rebuilt(a, b);
}

CASE(ChildOfUnread, WhoseProgramReadsEverythingLeavesItsParentACleanClose) {
  put(a, "unread");
  const Bystander child([&] { execl(ECHO_PROGRAM, "echo", std::to_string(b).c_str(), "6", nullptr); });
  child.go();
  set_option(b, SO_OOBINLINE, 1);
  EXPECT_GIVES(close(b), 0);
  EXPECT_TAKES(a, "unread");
  EXPECT_GIVES(read(a, scratch, 1), 0);
}

}  // namespace
}  // namespace nearwire::differential
