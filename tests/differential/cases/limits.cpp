// Resource limits, and threads and processes that change their descriptor table or their surroundings.
#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <atomic>
#include <thread>

#include "harness/run.hpp"

namespace nearwire::differential {
namespace {

void set_limit(int resource, rlim_t soft, rlim_t hard) {
  const rlimit limit{soft, hard};
  must(prlimit(0, static_cast<__rlimit_resource>(resource), &limit, nullptr), "prlimit");
}

// Has a program read five bytes of `socket` and write them back.
void echo_five(int socket, char** environment) {
  EXPECT_EQ(exit_status(in_child([&] {
              execle(ECHO_PROGRAM, "echo", std::to_string(socket).c_str(), "5", nullptr, environment);
            })),
            0);
}

void echo_five_outside(int socket) {
  char* nothing = nullptr;
  echo_five(socket, &nothing);
}

int count_open(int limit) {
  int open = 0;
  for (int descriptor = 0; descriptor < limit; ++descriptor) open += fcntl(descriptor, F_GETFD) >= 0 ? 1 : 0;
  return open;
}

int receive_a_descriptor(Pair path) {
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))]{};
  iovec piece{scratch, 1};
  msghdr message{nullptr, 0, &piece, 1, control, sizeof control, 0};
  *CMSG_FIRSTHDR(&message) = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};  // descriptor 0
  must(sendmsg(path.a, &message, 0), "sendmsg");
  must(recvmsg(path.b, &message, 0), "recvmsg");
  return (message.msg_flags & MSG_CTRUNC) != 0 ? -1 : 0;
}

// Each way runs in a child that has rings of its own under a limit that leaves Nearwire no room above it.
HUGE_CASE(Limits, EveryCallThatMakesADescriptorGetsThemAll) {
  constexpr int kLimit = 400;
  static Pair path;
  path = unix_pair();
  int (*const ways[])() = {
      [] { return open("/dev/null", O_RDONLY); },
      [] { return dup(STDOUT_FILENO); },
      [] { return fcntl(STDOUT_FILENO, F_DUPFD, 0); },
      [] { return socket(AF_INET, SOCK_STREAM, 0); },
      [] { return socket(AF_UNIX, SOCK_DGRAM, 0); },
      [] { return eventfd(0, 0); },
      [] { return epoll_create1(0); },
      [] { return timerfd_create(CLOCK_MONOTONIC, 0); },
      [] { return memfd_create("file", 0); },
      [] { return static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)); },
      [] { return receive_a_descriptor(path); },
      [] {
        int ends[2];
        return pipe(ends);
      },
  };
  for (const auto& make : ways) {
    EXPECT_EQ(exit_status(in_child([&] {
                close(a);
                close(b);
                set_limit(RLIMIT_NOFILE, kLimit, kLimit);
                const Pair own = new_pair();
                put_at_once(own.a, "unread");
                while (make() >= 0) {
                }
                EXPECT_GE(count_open(kLimit), kLimit - 1);  // a pipe may leave one
                EXPECT_TAKES(own.b, "unread");
              })),
              0)
        << "way " << &make - ways;
  }
}

HUGE_CASE(Limits, RingsReturnWhenDescriptorsAreFreeAgain) {
  EXPECT_EQ(exit_status(in_child([&] {
              closefrom(STDERR_FILENO + 1);
              set_limit(RLIMIT_NOFILE, 400, 400);
              const Pair own = new_pair();
              while (dup(STDOUT_FILENO) >= 0) {
              }
              closefrom(20);
              warm_up(own.a, own.b);
            })),
            0);
}

HUGE_CASE(Limits, AnotherThreadsSetrlimitStands) {
  std::atomic<int> undone = 0;
  {
    const std::jthread setter([&](const std::stop_token& stop) {
      for (rlim_t round = 0; !stop.stop_requested(); ++round) {
        rlimit seen{};
        set_limit(RLIMIT_NOFILE, 900 + round % 16, 1024);
        getrlimit(RLIMIT_NOFILE, &seen);
        undone += seen.rlim_cur != 900 + round % 16 ? 1 : 0;
      }
    });
    // A close during another thread's read makes Nearwire take a descriptor.
    for (int round = 0; round < 30; ++round) {
      const Pair pair = new_pair();
      EXPECT_GIVES(meanwhile([&] { return read(pair.b, scratch, 1); },
                             [&] {
                               close(pair.b);
                               put_at_once(pair.a, "x");
                             }),
                   1);
      close(pair.a);
    }
  }
  EXPECT_EQ(undone, 0);
}

// Root is exempt from some of them, so the child becomes another user.
HUGE_CASE(Limits, NoneAtZeroCostsAChildAByte) {
  for (const int resource :
       {RLIMIT_FSIZE, RLIMIT_DATA, RLIMIT_CORE, RLIMIT_RSS, RLIMIT_NPROC, RLIMIT_NOFILE, RLIMIT_MEMLOCK,
        RLIMIT_AS, RLIMIT_LOCKS, RLIMIT_SIGPENDING, RLIMIT_MSGQUEUE, RLIMIT_NICE, RLIMIT_RTPRIO}) {
    put(a, "hello world");
    const pid_t child = fork();
    if (child == 0) {
      must(setuid(65534), "setuid");
      set_limit(resource, 0, 0);
      _exit(static_cast<int>(read(b, scratch, 5) + write(b, scratch, 5) + close(b)));
    }
    EXPECT_EQ(exit_status(child), 10) << "limit " << resource;
    EXPECT_TAKES(a, "hello");
    EXPECT_TAKES(b, " world");
    if (resource != RLIMIT_NOFILE) {
      warm_up(a, b);
      continue;
    }
    // That limit has had the bytes handed back, and so the connection stays on TCP.
    keep_busy(a, b);
    const Pair next = new_pair();
    std::tie(a, b) = std::tie(next.a, next.b);
  }
}

CASE(Limits, AFileSizeOfZeroLetsBytesThroughExec) {
  put(a, "hello world");
  EXPECT_EQ(exit_status(in_child([&] {
              set_limit(RLIMIT_FSIZE, 0, 0);
              execl(ECHO_PROGRAM, "echo", std::to_string(b).c_str(), "5", nullptr);
            })),
            0);
  EXPECT_TAKES(a, "hello");
  EXPECT_TAKES(b, " world");
}

// The thread's table and the process's then use one number for different files.
void expect_tables_part(int a, int b, const std::function<int()>& part) {
  put(a, "one two");
  const int file = memfd_create("file", 0);
  std::thread([&] {
    EXPECT_GIVES(part(), 0);
    EXPECT_TAKES(b, "one ");
    EXPECT_GIVES(dup2(file, b), b);
    EXPECT_GIVES(write(b, "to the file", 11), 11);
    EXPECT_GIVES(close(a), 0);
  }).join();
  EXPECT_GIVES(lseek(file, 0, SEEK_CUR), 11);
  put(a, " three");
  EXPECT_TAKES(b, "two three");
  put(b, "reply");
  EXPECT_TAKES(a, "reply");
}

CASE(Unshare, AThreadTakesADescriptorTableOfItsOwn) {
  expect_tables_part(a, b, [] { return unshare(CLONE_FILES); });
}

CASE(Unshare, AThreadClosesARangeInATableOfItsOwn) {
  expect_tables_part(a, b, [] { return close_range(900, 901, CLOSE_RANGE_UNSHARE); });
}

CASE(Unshare, TheOnlyThreadKeepsItsRings) {
  EXPECT_GIVES(unshare(CLONE_FILES), 0);
  EXPECT_GIVES(close_range(900, 901, CLOSE_RANGE_UNSHARE), 0);
  EXPECT_SENDS(write(a, "hello", 5), 5);
  EXPECT_TAKES(b, "hello");
}

// In a child, because the lab does not move a process that has left its VM's network.
void expect_bytes_reach_a_program_after(int a, int b, const std::function<void()>& confine) {
  put(a, "hello world");
  EXPECT_EQ(exit_status(in_child([&] {
              confine();
              echo_five_outside(b);
              echo_five(b, environ);
            })),
            0);
  EXPECT_TAKES(a, "hello worl");
  EXPECT_TAKES(b, "d");
}

CASE(Confinement, LeavingTheNetworkNamespace) {
  expect_bytes_reach_a_program_after(a, b, [] { must(unshare(CLONE_NEWNET), "unshare"); });
}

CASE(Confinement, AChildThatIsBornInANewNetworkNamespace) {
  expect_bytes_reach_a_program_after(a, b, [] {
    const long child = must(syscall(SYS_clone, CLONE_NEWNET | SIGCHLD, 0, 0, 0, 0), "clone");
    if (child != 0) _exit(exit_status(static_cast<pid_t>(child)));
  });
}

CASE(Confinement, LandlockThatForbidsAbstractSockets) {
  expect_bytes_reach_a_program_after(a, b, [] {
    const uint64_t rules[3] = {0, 0, 1};  // no files, no ports, and the scope of Linux 6.12
    const long ruleset = syscall(SYS_landlock_create_ruleset, rules, sizeof rules, 0);
    if (ruleset >= 0) must(syscall(SYS_landlock_restrict_self, ruleset, 0), "landlock_restrict_self");
  });
}

HEAVY_CASE(Confinement, AThreadThatVisitsAnotherNamespace) {
  put(a, "hello world");
  std::thread([&] {
    const int home = must(open("/proc/thread-self/ns/net", O_RDONLY), "open");
    must(unshare(CLONE_NEWNET), "unshare");
    EXPECT_TAKES(b, "hello world");
    keep_busy(a, b);
    must(setns(home, CLONE_NEWNET), "setns");
  }).join();
  keep_busy(a, b);
  new_pair();
}

}  // namespace
}  // namespace nearwire::differential
