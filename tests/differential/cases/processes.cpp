// Sockets with unread bytes through fork, exec and a process's death.
#include <spawn.h>
#include <sys/epoll.h>
#include <sys/syscall.h>

#include <array>
#include <thread>

#include "harness/suite.hpp"

namespace nearwire::differential {
namespace {

// The command line of a program that reads `count` bytes from a socket and writes them back.
class Echo {
 public:
  Echo(const char* program, int socket, size_t count)
      : socket_(std::to_string(socket)),
        count_(std::to_string(count)),
        arguments_{const_cast<char*>(program), socket_.data(), count_.data(), nullptr} {}
  [[nodiscard]] const char* program() const { return arguments_[0]; }
  [[nodiscard]] char* const* arguments() const { return arguments_.data(); }

 private:
  std::string socket_;
  std::string count_;
  std::array<char*, 4> arguments_;
};

// Another process has echoed the first five of "hello world". The rest is still there, and rings come back.
void expect_echoed(int a, int b) {
  EXPECT_TAKES(a, "hello");
  EXPECT_EQ(take(b, 100), " world");
  expect_rings_unless_rebuilt(a, b);
}

void expect_exec_continues(int a, int b, const char* program, char** environment) {
  put(a, "hello world");
  const Echo echo(program, b, 5);
  EXPECT_EQ(exit_status(in_child([&] { execve(echo.program(), echo.arguments(), environment); })), 0);
  expect_echoed(a, b);
}

CASE(Fork, HoldersShareTheReadPosition) {
  put(a, "one two three");
  EXPECT_TAKES(b, "one ");
  EXPECT_EQ(exit_status(in_child([&] {
              EXPECT_TAKES(b, "two ");
              put(b, "from the child");
            })),
            0);
  EXPECT_EQ(take(b, 100), "three");
  put(b, ", then the parent");
  EXPECT_TAKES(a, "from the child, then the parent");
  warm_up(a, b);
}

CASE(Fork, ChildsCloseIsNotTheLast) {
  put(a, "unread");
  EXPECT_EQ(exit_status(in_child([&] { EXPECT_EQ(close(a) + close(b), 0); })), 0);
  EXPECT_GIVES(mask(a), kOut);
  EXPECT_TAKES(b, "unread");
  warm_up(a, b);
}

CASE(Fork, ChildReadsWhatItsParentLeftThoughItHasClosedAnotherSocket) {
  put(a, "unread");
  const Pair gate = unix_pair();
  const pid_t child = in_child([&] {
    close(a);
    must(write(gate.b, "x", 1), "write");
    must(read(gate.b, scratch, 1), "read");
    EXPECT_TAKES(b, "unread");
  });
  must(read(gate.a, scratch, 1), "read");
  close(b);
  must(write(gate.a, "x", 1), "write");
  EXPECT_EQ(exit_status(child), 0);
}

HEAVY_CASE(Fork, HoldersThatSpliceAtOnceGetEachByteOnce) {
  constexpr int kBytes = 30'000;
  put(a, pattern(kBytes));
  shutdown(a, SHUT_WR);
  int ends[2];
  must(pipe(ends), "pipe");
  const Pair gate = unix_pair();
  const auto splice_all = [&] {
    while (splice(b, nullptr, ends[1], nullptr, 3, 0) > 0) {
    }
  };
  std::jthread counter([&] {
    long count = 0;
    char bytes[4096];
    for (long got = 0; (got = read(ends[0], bytes, sizeof bytes)) > 0;) count += got;
    EXPECT_EQ(count, kBytes);
  });
  const pid_t child = in_child([&] {
    must(write(gate.b, "x", 1), "write");
    splice_all();
  });
  must(read(gate.a, scratch, 1), "read");
  splice_all();
  EXPECT_EQ(exit_status(child), 0);
  close(ends[1]);
}

CASE(Fork, ChildKeepsTheSocketAndMovesItToRings) {
  put(a, "hello world");
  const Pair signal = unix_pair();
  const pid_t child = in_child([&] {
    must(read(signal.b, scratch, 1), "read");
    EXPECT_TAKES(b, "hello world");
    warm_up(a, b);
  });
  EXPECT_GIVES(close(a) + close(b), 0);
  put(signal.a, "x");
  EXPECT_EQ(exit_status(child), 0);
}

// Registered before any library starts, as by one that starts before Nearwire.
int socket_of_library = -1;
[[gnu::section(".preinit_array"), gnu::used]] void (*const kStartLibrary)() = [] {
  const auto before = [] {
    if (socket_of_library >= 0) close(dup(socket_of_library));
  };
  const auto after = [] {
    if (socket_of_library >= 0) close(socket_of_library);
  };
  pthread_atfork(before, before, after);
};

CASE(Fork, HandlersOfOtherLibrariesMayUseSockets) {
  put(a, "unread");
  socket_of_library = b;
  EXPECT_EQ(exit_status(in_child([&] { EXPECT_GIVES(read(b, scratch, 1), -EBADF); })), 0);
  EXPECT_TAKES(b, "unread");
}

CASE(Fork, OtherWaysToMakeAChild) {
  for (const auto make : {+[] { return _Fork(); }, +[] { return static_cast<pid_t>(syscall(SYS_fork)); },
                          +[] { return static_cast<pid_t>(syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0)); }}) {
    put(a, "hello world");
    const pid_t child = make();
    if (child == 0) _exit(read(b, scratch, 5) + write(b, scratch, 5) + close(b));
    EXPECT_EQ(exit_status(child), 10);
    EXPECT_TAKES(a, "hello");
    EXPECT_EQ(take(b, 100), " world");
    warm_up(a, b);
  }
}

// Writes the pattern and checks what arrives, in two threads, for as long as it exists.
class Stream {
 public:
  Stream(int from, int to, bool by_epoll)
      : reader_([=] { check(to, by_epoll); }), writer_([from](const std::stop_token& stop) {
          for (uint64_t offset = 0; !stop.stop_requested() && !testing::Test::HasFailure(); offset += 3000)
            put_at_once(from, pattern(3000, offset));
          shutdown(from, SHUT_WR);
        }) {}

 private:
  static void check(int socket, bool by_epoll) {
    const int epoll = epoll_create1(EPOLL_CLOEXEC);
    epoll_event event{EPOLLIN | EPOLLET, {}};
    if (by_epoll) must(epoll_ctl(epoll, EPOLL_CTL_ADD, socket, &event), "epoll_ctl");
    char bytes[5000];
    uint64_t offset = 0;
    for (Outcome got{};
         (got = outcome_of(recv(socket, bytes, sizeof bytes, by_epoll ? MSG_DONTWAIT : 0))).value != 0;) {
      if (by_epoll && got.value == -EAGAIN) {
        epoll_wait(epoll, &event, 1, -1);
        ASSERT_EQ(event.events & EPOLLERR, 0U);
        continue;
      }
      ASSERT_GT(got.value, 0) << got;
      ASSERT_TRUE(same_bytes({bytes, static_cast<size_t>(got.value)}, pattern(got.value, offset)));
      offset += got.value;
    }
  }

  std::jthread reader_;
  std::jthread writer_;
};

void run_true(bool by_vfork) {
  const pid_t child = by_vfork ? vfork() : fork();
  if (child == 0) _exit(execl("/bin/true", "true", nullptr));
  EXPECT_EQ(exit_status(child), 0);
}

void run_children_beside_streams(int a, int b, bool are_inherited) {
  const Stream there(a, b, false);
  const Stream back(b, a, true);
  for (int i = 0; i < 10 && !testing::Test::HasFailure(); ++i) {
    run_true(i % 2 == 1);
    const RingWatch watch;
    if (are_inherited) usleep(2000);
    EXPECT_TRUE(are_inherited || eventually([&] { return watch.carried(3000); })) << "no return to rings";
  }
}

HEAVY_CASE(Fork, AgainAndAgainBesideStreams) {
  for (const int socket : {a, b}) fcntl(socket, F_SETFD, FD_CLOEXEC);
  run_children_beside_streams(a, b, false);
}

HEAVY_CASE(Exec, AgainAndAgainWithTheStreamsInherited) {
  run_children_beside_streams(a, b, true);
}

CASE(Fork, ChildsFlagsAndShutdownReachTheParent) {
  put(a, "unread");
  EXPECT_EQ(exit_status(in_child([&] { set_nonblocking(b); })), 0);
  EXPECT_TAKES(b, "unread");
  warm_up(a, b);
  EXPECT_GIVES(read(b, scratch, 1), -EAGAIN);
  EXPECT_EQ(exit_status(in_child([&] { shutdown(b, SHUT_WR); })), 0);
  EXPECT_GIVES(send(b, "x", 1, MSG_NOSIGNAL), -EPIPE);
  EXPECT_GIVES(read(a, scratch, 1), 0);
}

CASE(Fork, WhileAnotherThreadWaitsOnTheSocket) {
  EXPECT_GIVES(meanwhile([&] { return read(b, scratch, 100); },
                         [&] { EXPECT_EQ(exit_status(in_child([&] { put(a, "from the child"); })), 0); }),
               14);
  warm_up(a, b);
}

CASE(Death, OnUnreadBytesAfterAShutdownBreaksThePipe) {
  pid_t child = 0;
  const int survivor = connection_to_child_that(
      [](int own) {
        put(own, "whole");
        shutdown(own, SHUT_WR);
        (void)raise(SIGKILL);
      },
      &child);
  EXPECT_EQ(exit_status(child), -SIGKILL);
  EXPECT_TRUE(eventually([&] { return mask(survivor, 0) == (kHup | kErr); }));
  EXPECT_EQ(take(survivor, 100, MSG_WAITALL), "whole");
  EXPECT_EQ(read(survivor, scratch, 1), 0);
  EXPECT_EQ(outcome_of(write(survivor, "x", 1)), Outcome{-EPIPE});
  EXPECT_EQ(sigpipes(), 1);
}

CASE(Death, LeavesOneErrorForAllHolders) {
  pid_t child = 0;
  const int survivor = connection_to_child_that(
      [](int own) {
        shutdown(own, SHUT_WR);
        (void)raise(SIGKILL);
      },
      &child);
  exit_status(child);
  EXPECT_TRUE(eventually([&] { return mask(survivor, 0) == (kHup | kErr); }));
  const auto take_error = [&] {
    int error = -1;
    socklen_t size = sizeof error;
    getsockopt(survivor, SOL_SOCKET, SO_ERROR, &error, &size);
    return error;
  };
  const pid_t other_holder = fork();
  if (other_holder == 0) _exit(take_error());
  EXPECT_EQ(exit_status(other_holder), EPIPE);
  EXPECT_EQ(take_error(), 0);
}

void expect_one_error_beside_an_earlier_child(void (*last)(int)) {
  const Pair gate = unix_pair();
  pid_t child = 0;
  const int survivor = connection_to_child_that(last, &child);
  const pid_t other_holder = in_child([&] {
    EXPECT_TAKES(gate.b, "x");
    EXPECT_GIVES(mask(survivor, 0), kHup);
    EXPECT_GIVES(send(survivor, "x", 1, MSG_NOSIGNAL), -EPIPE);
  });
  usleep(20'000);  // for `last`
  kill(child, SIGKILL);
  exit_status(child);
  EXPECT_GIVES(read(survivor, scratch, 1), -ECONNRESET);
  put_at_once(gate.a, "x");
  EXPECT_EQ(exit_status(other_holder), 0);
}

CASE(Death, ItsErrorIsNotRepeatedToAnEarlierChild) {
  expect_one_error_beside_an_earlier_child([](int) { pause(); });
}

CASE(Death, ItsErrorBehindBytesOnTcpIsTakenOnce) {
  const Pair gate = unix_pair();
  pid_t child = 0;
  const int survivor = connection_to_child_that(
      [&](int own) {
        put(own, pattern(65'009));  // more than a new channel holds
        put_at_once(gate.b, "x");
        pause();
      },
      &child);
  EXPECT_TAKES(gate.a, "x");
  const pid_t other_holder = in_child([&] {
    EXPECT_TAKES(gate.b, "x");
    EXPECT_GIVES(send(survivor, "x", 1, MSG_NOSIGNAL), -ECONNRESET);
  });
  kill(child, SIGKILL);
  exit_status(child);
  EXPECT_TRUE(eventually([&] { return mask(survivor, 0) == (kHup | kErr); }));
  put_at_once(gate.a, "x");
  EXPECT_EQ(exit_status(other_holder), 0);
  EXPECT_GIVES(mask(survivor, 0), kHup);
  EXPECT_GIVES(send(survivor, "x", 1, MSG_NOSIGNAL), -EPIPE);
}

CASE(Death, ItsKernelsResetIsNotRepeatedToAnEarlierChild) {
  expect_one_error_beside_an_earlier_child([](int own) {
    set_option(own, SO_LINGER, linger{1, 0});
    pause();
  });
}

CASE(Death, OnUnreadBytesResets) {
  for (const auto last : {+[](int) { (void)raise(SIGKILL); }, +[](int) { _exit(0); }}) {
    pid_t child = 0;
    const int survivor = connection_to_child_that(last, &child);
    EXPECT_GIVES(read(survivor, scratch, 1), -ECONNRESET);
    exit_status(child);
  }
}

HEAVY_CASE(Death, OnUnreadBytesResetsAWriterThatOnceSpawnedAProgram) {
  const pid_t child = in_child([&] {
    close(a);
    while (read(b, scratch, 1) == 1 && scratch[0] != '.') must(write(b, scratch, 1), "write");
    must(write(b, ".", 1), "write");
    pause();
  });
  close(b);
  warm_up_with_echo(a);
  run_true(true);
  put(a, ".");
  EXPECT_TAKES(a, ".");
  put(a, "unread");
  kill(child, SIGKILL);
  exit_status(child);
  EXPECT_GIVES(read(a, scratch, 1), -ECONNRESET);
}

CASE(Death, AfterReadingDeliversTheLastBytesAndAFin) {
  pid_t child = 0;
  const int survivor = connection_to_child_that(
      [](int own) {
        EXPECT_TAKES(own, "unread");
        put(own, "last words");
        (void)raise(SIGKILL);
      },
      &child);
  EXPECT_EQ(exit_status(child), -SIGKILL);
  EXPECT_EQ(take(survivor, 100, MSG_WAITALL), "last words");
  EXPECT_GIVES(read(survivor, scratch, 1), 0);
}

// The fork makes the writer leave the rings while its bytes are unread.
HEAVY_CASE(Death, AfterReadingFromAWriterThatForkedIsAFin) {
  const Pair gate = unix_pair();
  pid_t child = 0;
  const int survivor = connection_to_child_that(
      [&](int own) {
        must(read(gate.b, scratch, 1), "read");
        EXPECT_TAKES(own, "unread");
      },
      &child);
  EXPECT_EQ(exit_status(in_child([] {})), 0);
  usleep(100'000);  // for the agent to hear of it
  must(write(gate.a, "x", 1), "write");
  EXPECT_EQ(exit_status(child), 0);
  EXPECT_GIVES(read(survivor, scratch, 1), 0);
}

CASE(Exec, WithoutAForkKeepsUnreadBytes) {
  pid_t child = 0;
  const int survivor = connection_to_child_that(
      [](int own) {
        const Echo echo(ECHO_PROGRAM, own, 6);
        execv(echo.program(), echo.arguments());
      },
      &child);
  EXPECT_EQ(take(survivor, 100, MSG_WAITALL), "unread");
  EXPECT_EQ(exit_status(child), 0);
}

CASE(Exec, ClosingOnUnreadBytesResets) {
  pid_t child = 0;
  const int survivor = connection_to_child_that(
      [](int own) {
        fcntl(own, F_SETFD, FD_CLOEXEC);
        execl("/bin/true", "true", nullptr);
      },
      &child);
  EXPECT_GIVES(read(survivor, scratch, 1), -ECONNRESET);
  EXPECT_EQ(exit_status(child), 0);
}

CASE(Exec, IntoADynamicProgram) {
  expect_exec_continues(a, b, ECHO_PROGRAM, environ);
}

CASE(Exec, IntoAStaticProgram) {
  expect_exec_continues(a, b, STATIC_ECHO_PROGRAM, environ);
}

CASE(Exec, WithAnEmptyEnvironment) {
  char* nothing = nullptr;
  expect_exec_continues(a, b, ECHO_PROGRAM, &nothing);
}

CASE(Exec, ThatFailsChangesNothing) {
  put(a, "unread");
  EXPECT_GIVES(execl("/no/such/program", "none", nullptr), -ENOENT);
  EXPECT_TAKES(b, "unread");
  warm_up(a, b);
}

CASE(Exec, AfterThePeersFinAndWithDataOnItsWayBack) {
  put(a, "hello world");
  put(b, "earlier, ");
  EXPECT_GIVES(shutdown(a, SHUT_WR), 0);
  const Echo echo(STATIC_ECHO_PROGRAM, b, 5);
  EXPECT_EQ(exit_status(in_child([&] { execv(echo.program(), echo.arguments()); })), 0);
  EXPECT_TAKES(a, "earlier, hello");
  EXPECT_EQ(take(b, 100, MSG_WAITALL), " world");
}

CASE(Exec, WithMegabytesUnread) {
  const size_t written = fill(a);
  const Echo echo(STATIC_ECHO_PROGRAM, b, written);
  const pid_t child = in_child([&] { execv(echo.program(), echo.arguments()); });
  EXPECT_TAKES(a, pattern(written));
  EXPECT_EQ(exit_status(child), 0);
}

CASE(Exec, WhileAnotherThreadIsBlockedWriting) {
  put(a, "unread");
  const size_t filled = fill(b);
  const std::string bytes = pattern(1 << 20, filled);
  const auto spawn_and_drain = [&] {
    char* nothing = nullptr;
    const pid_t child = fork();
    if (child == 0) _exit(execle("/bin/true", "true", nullptr, &nothing));
    EXPECT_EQ(exit_status(child), 0);
    std::string received(filled + bytes.size(), 0);
    EXPECT_EQ(recv(a, received.data(), received.size(), MSG_WAITALL), std::ssize(received));
    EXPECT_TRUE(same_bytes(received, pattern(received.size())));
  };
  EXPECT_GIVES(meanwhile([&] { return write(b, bytes.data(), bytes.size()); }, spawn_and_drain),
               bytes.size());
  EXPECT_EQ(take(b, 100), "unread");
}

CASE(Spawn, VforkChildRearrangesOnlyItsOwnDescriptors) {
  put(a, "hello world");
  const Echo echo(ECHO_PROGRAM, 70, 5);
  step();
  const pid_t child = vfork();
  if (child == 0) {
    dup2(b, 70);
    close(a);
    close(b);
    execv(echo.program(), echo.arguments());
    _exit(1);
  }
  EXPECT_EQ(exit_status(child), 0);
  EXPECT_GIVES(read(70, scratch, 1), -EBADF);
  expect_echoed(a, b);
}

CASE(Spawn, PosixSpawnWithFileActions) {
  fcntl(b, F_SETFD, FD_CLOEXEC);
  put(a, "hello world");
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, b, STDIN_FILENO);
  const Echo echo(STATIC_ECHO_PROGRAM, STDIN_FILENO, 5);
  pid_t child = 0;
  EXPECT_GIVES(posix_spawn(&child, echo.program(), &actions, nullptr, echo.arguments(), environ), 0);
  EXPECT_EQ(exit_status(child), 0);
  expect_echoed(a, b);
}

CASE(Spawn, System) {
  put(a, "hello world");
  EXPECT_GIVES(system(("env -i '" ECHO_PROGRAM "' " + std::to_string(b) + " 5").c_str()), 0);
  expect_echoed(a, b);
}

CASE(Spawn, SubprocessThatIgnoresTheSocket) {
  for (const int socket : {a, b}) fcntl(socket, F_SETFD, FD_CLOEXEC);
  put(a, "unread");
  EXPECT_GIVES(pclose(popen("true", "r")), 0);
  EXPECT_GIVES(system("true"), 0);
  EXPECT_TAKES(b, "unread");
  warm_up(a, b);
}

}  // namespace
}  // namespace nearwire::differential
