// Sockets that change hands while they have unread bytes.
#include <liburing.h>
#include <seccomp.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>

#include "harness/suite.hpp"

namespace nearwire::differential {
namespace {

constexpr uid_t kNobody = 65534;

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
  warm_up(a, b);
}

void expect_exec_continues(int a, int b, const char* program, char** environment) {
  put(a, "hello world");
  const Echo echo(program, b, 5);
  EXPECT_EQ(exit_status(in_child([&] { execve(echo.program(), echo.arguments(), environment); })), 0);
  expect_echoed(a, b);
}

void send_descriptor(int unix_socket, int descriptor) {
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof descriptor)]{};
  iovec piece{scratch, 1};
  msghdr message{nullptr, 0, &piece, 1, control, sizeof control, 0};
  *CMSG_FIRSTHDR(&message) = {CMSG_LEN(sizeof descriptor), SOL_SOCKET, SCM_RIGHTS};
  memcpy(CMSG_DATA(CMSG_FIRSTHDR(&message)), &descriptor, sizeof descriptor);
  EXPECT_GIVES(sendmsg(unix_socket, &message, 0), 1);
}

int receive_descriptor(int unix_socket) {
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))]{};
  iovec piece{scratch, 1};
  msghdr message{nullptr, 0, &piece, 1, control, sizeof control, 0};
  EXPECT_GIVES(recvmsg(unix_socket, &message, 0), 1);
  int descriptor = -1;
  memcpy(&descriptor, CMSG_DATA(reinterpret_cast<cmsghdr*>(control)), sizeof descriptor);
  return descriptor;
}

Pair unix_pair() {
  int ends[2];
  must(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), "socketpair");
  return {ends[0], ends[1]};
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

// A child that owns one end of a connection on rings, and does `last` once "unread" has been written to it.
// Returns the other end.
int connection_to_child_that(const std::function<void(int)>& last, pid_t* child) {
  const int listener = new_listener();
  const Pair signal = unix_pair();
  *child = in_child([&] {
    const int own = new_socket();
    must(connect_to(own, listener), "connect");
    while (read(own, scratch, 1) == 1 && scratch[0] != '.') must(write(own, scratch, 1), "write");
    must(write(signal.b, "x", 1), "write");
    must(read(signal.b, scratch, 1), "read");
    last(own);
  });
  const int accepted = accept(listener, nullptr, nullptr);
  warm_up_with_echo(accepted);
  must(write(accepted, ".", 1), "write");
  must(read(signal.a, scratch, 1), "read");
  EXPECT_SENDS(write(accepted, "unread", 6), 6);
  step();
  must(write(signal.a, "x", 1), "write");
  return accepted;
}

CASE(Death, OnUnreadBytesResets) {
  for (const auto last : {+[](int) { (void)raise(SIGKILL); }, +[](int) { _exit(0); }}) {
    pid_t child = 0;
    const int survivor = connection_to_child_that(last, &child);
    EXPECT_GIVES(read(survivor, scratch, 1), -ECONNRESET);
    exit_status(child);
  }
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

CASE(Passing, ToAnotherProcessAndBackToRings) {
  put(a, "hello world");
  const Pair path = unix_pair();
  const pid_t child = in_child([&] {
    close(a);
    close(b);
    const int received = receive_descriptor(path.b);
    put(received, take(received, 5));
  });
  send_descriptor(path.a, b);
  EXPECT_EQ(exit_status(child), 0);
  expect_echoed(a, b);
}

CASE(Passing, SocketLivesOnInTheMessage) {
  put(a, "hello world");
  const Pair path = unix_pair();
  send_descriptor(path.a, b);
  EXPECT_GIVES(close(b), 0);
  put(a, "!");
  const int received = receive_descriptor(path.b);
  EXPECT_EQ(take(received, 100), "hello world!");
  warm_up(a, received);
}

CASE(Passing, ToItselfMakesADuplicate) {
  put(a, "hello world");
  const Pair path = unix_pair();
  send_descriptor(path.a, b);
  for (int i = 0; i < 300; ++i) {
    must(write(b, "x", 1), "write");
    must(read(a, scratch, 1), "read");
  }
  const int received = receive_descriptor(path.b);
  EXPECT_TAKES(received, "hello");
  EXPECT_TAKES(b, " world");
  put(a, "more");
  EXPECT_TAKES(received, "more");
}

CASE(Stdio, ReadsAndWrites) {
  put(a, "first line\nsecond");
  FILE* stream = fdopen(b, "r+");
  step();
  EXPECT_STREQ(fgets(scratch, sizeof scratch, stream), "first line\n");
  put(a, " line\n");
  EXPECT_STREQ(fgets(scratch, sizeof scratch, stream), "second line\n");
  put(b, "one, ");
  EXPECT_GIVES(fputs("two, ", stream) < 0 ? -1 : fflush(stream), 0);
  put(b, "three");
  EXPECT_TAKES(a, "one, two, three");
}

CASE(Stdio, DprintfKeepsItsPlace) {
  put(a, "one, ");
  EXPECT_GIVES(dprintf(a, "%s, ", "two"), 5);
  put(a, "three");
  EXPECT_TAKES(b, "one, two, three");
}

CASE(Stdio, SocketBecomesStandardInput) {
  put(a, "first line\n");
  EXPECT_GIVES(dup2(b, STDIN_FILENO), 0);
  EXPECT_STREQ(fgets(scratch, sizeof scratch, stdin), "first line\n");
  put(a, "second line\n");
  EXPECT_STREQ(fgets(scratch, sizeof scratch, stdin), "second line\n");
}

CASE(IoUring, ReadsUnreadBytesAndWritesInOrder) {
  put(a, "hello");
  put(b, "one, ");
  io_uring ring{};
  step();
  ASSERT_EQ(io_uring_queue_init(4, &ring, 0), 0);
  const auto complete = [&] {
    io_uring_cqe* completion = nullptr;
    io_uring_submit(&ring);
    io_uring_wait_cqe(&ring, &completion);
    const int result = completion->res;
    io_uring_cqe_seen(&ring, completion);
    return result;
  };
  io_uring_prep_recv(io_uring_get_sqe(&ring), b, scratch, 100, 0);
  EXPECT_GIVES(complete(), 5);
  io_uring_prep_send(io_uring_get_sqe(&ring), b, "two, ", 5, 0);
  EXPECT_GIVES(complete(), 5);
  put(b, "three");
  EXPECT_TAKES(a, "one, two, three");
  put(a, "later");
  io_uring_prep_recv(io_uring_get_sqe(&ring), b, scratch, 100, 0);
  EXPECT_GIVES(complete(), 5);
  EXPECT_STREQ(scratch, "later");
}

CASE(Confinement, AnotherUserAndAnEmptyRoot) {
  put(a, "unread");
  EXPECT_GIVES(chroot("/proc/self/fdinfo") + chdir("/"), 0);
  EXPECT_GIVES(setgid(kNobody) + setuid(kNobody), 0);
  EXPECT_TAKES(b, "unread");
  warm_up(a, b);
  new_pair();
  put(a, "line\n");
  EXPECT_STREQ(fgets(scratch, sizeof scratch, fdopen(b, "r")), "line\n");
}

CASE(Confinement, SeccompFilterSeesOnlyTheProgramsCalls) {
  put(a, "unread");
  scmp_filter_ctx filter = seccomp_init(SCMP_ACT_KILL_PROCESS);
  for (const int call : {SYS_read, SYS_write, SYS_recvfrom, SYS_poll, SYS_close, SYS_getpid, SYS_exit_group,
                         SYS_brk, SYS_newfstatat, SYS_restart_syscall}) {
    seccomp_rule_add(filter, SCMP_ACT_ALLOW, call, 0);
  }
  EXPECT_GIVES(seccomp_load(filter), 0);
  EXPECT_GIVES(mask(b, kIn, -1), kIn);
  EXPECT_TAKES(b, "unread");
  EXPECT_GIVES(mask(b, kIn, 1), 0);
  put(b, "reply");
  EXPECT_GIVES(close(b), 0);
  EXPECT_EQ(take(a, 100, MSG_WAITALL), "reply");
}

}  // namespace
}  // namespace nearwire::differential
