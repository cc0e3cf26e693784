// Sockets with unread bytes that reach code which cannot see rings, or whose process confines itself.
#include <aio.h>
#include <seccomp.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include "harness/suite.hpp"

namespace nearwire::differential {
namespace {

constexpr uid_t kNobody = 65534;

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

// The new holder knows nothing of the urgent data, and takes the connection back to rings.
HEAVY_CASE(Passing, LeavesAnUrgentMarkThatStopsARead) {
  EXPECT_GIVES(send(a, "abc", 3, MSG_OOB), 3);
  EXPECT_GIVES(write(a, "de", 2), 2);
  const Pair path = unix_pair();
  send_descriptor(path.a, a);
  close(a);
  const int copy = receive_descriptor(path.b);
  for (int round = 0; round < 100; ++round) {
    put_at_once(b, "x");
    EXPECT_TAKES(copy, "x");
  }
  EXPECT_EQ(take(b, 100, MSG_WAITALL | MSG_DONTWAIT), "ab");
  EXPECT_EQ(take(b, 100), "de");
}

CASE(Passing, ToAnotherProcess) {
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
  EXPECT_TAKES(a, "hello");
  EXPECT_EQ(take(b, 100), " world");
  expect_both_ways(a, b);
}

CASE(Passing, SocketLivesOnInTheMessage) {
  put(a, "hello world");
  const Pair path = unix_pair();
  send_descriptor(path.a, b);
  EXPECT_GIVES(close(b), 0);
  put(a, "!");
  const int received = receive_descriptor(path.b);
  EXPECT_EQ(take(received, 100), "hello world!");
  expect_rings_unless_rebuilt(a, received);
}

HEAVY_CASE(Passing, ToItselfAfterALongTimeMakesADuplicate) {
  put(a, "hello world");
  const Pair path = unix_pair();
  send_descriptor(path.a, b);
  EXPECT_TAKES(b, "hello world");
  for (int i = 0; i < 1000; ++i) {
    put(a, "x");
    put(b, take(b, 1, 0));
    EXPECT_TAKES(a, "x");
    usleep(500);
  }
  put(a, "hello world");
  const int received = receive_descriptor(path.b);
  EXPECT_EQ(take(received, 5), "hello");
  EXPECT_TAKES(b, " world");
  put(a, "more");
  EXPECT_TAKES(received, "more");
}

CASE(Passing, WhileAnotherThreadIsBlockedWriting) {
  put(a, "unread");
  const std::string bytes = pattern(16 << 20);
  const Pair path = unix_pair();
  const auto write_everything = [&] {
    size_t done = 0;
    while (done < bytes.size()) done += must(write(b, &bytes[done], bytes.size() - done), "write");
    return 0;
  };
  meanwhile(write_everything, [&] {
    send_descriptor(path.a, b);
    EXPECT_TAKES(a, bytes);
  });
  EXPECT_TAKES(receive_descriptor(path.b), "unread");
}

CASE(Passing, WithNoDescriptorToSpare) {
  put(a, "unread");
  const Pair path = unix_pair();
  const rlimit limit{20, 20};
  must(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
  while (dup(STDOUT_FILENO) >= 0) {
  }
  send_descriptor(path.a, b);
  close(b);
  EXPECT_TAKES(receive_descriptor(path.b), "unread");
}

// `call` sleeps in a full socket while another thread gives that socket, with unread bytes, to stdio.
void expect_hand_over_beside(int a, int b, const std::function<long(const std::string&)>& call) {
  put(a, "line\n");
  const size_t filled = fill(b);
  const std::string bytes = pattern(60'000, filled);
  const auto hand_over_and_drain = [&] {
    EXPECT_STREQ(fgets(scratch, sizeof scratch, fdopen(b, "r")), "line\n");
    std::string received(filled + bytes.size(), 0);
    EXPECT_EQ(recv(a, received.data(), received.size(), MSG_WAITALL), std::ssize(received));
    EXPECT_TRUE(same_bytes(received, pattern(received.size())));
  };
  EXPECT_GIVES(meanwhile([&] { return call(bytes); }, hand_over_and_drain), bytes.size());
  timeval timeout{1, 1};
  socklen_t size = sizeof timeout;
  getsockopt(b, SOL_SOCKET, SO_SNDTIMEO, &timeout, &size);
  EXPECT_EQ(timeout.tv_sec + timeout.tv_usec, 0);
}

HEAVY_CASE(Stdio, WhileAnotherThreadSleepsInSplice) {
  set_option(b, SO_SNDBUF, 16384);
  expect_hand_over_beside(a, b, [&](const std::string& bytes) {
    int ends[2];
    must(pipe(ends), "pipe");
    must(write(ends[1], bytes.data(), bytes.size()), "write");
    return splice(ends[0], nullptr, b, nullptr, bytes.size(), 0);
  });
}

HEAVY_CASE(Stdio, WhileASendFromBeforeTheMoveSleeps) {
  const int listener = new_listener();
  const int sender = new_socket();
  must(connect_to(sender, listener), "connect");
  const std::string bytes = pattern(16 << 20);
  const auto talk_and_hand_over = [&] {
    const int other = must(accept(listener, nullptr, nullptr), "accept");
    for (int i = 0; i < 100; ++i) {
      put(other, "x");
      EXPECT_TAKES(sender, "x");
      usleep(500);
    }
    put(other, "line\n");
    EXPECT_STREQ(fgets(scratch, sizeof scratch, fdopen(sender, "r")), "line\n");
    EXPECT_TAKES(other, bytes);
  };
  EXPECT_GIVES(meanwhile([&] { return write(sender, bytes.data(), bytes.size()); }, talk_and_hand_over),
               bytes.size());
}

CASE(Stdio, UnderAFileSizeLimit) {
  put(a, "line\n");
  EXPECT_EQ(exit_status(in_child([&] {
              const rlimit none{0, 0};
              must(setrlimit(RLIMIT_FSIZE, &none), "setrlimit");
              const char* line = fgets(scratch, sizeof scratch, fdopen(b, "r"));
              _exit(line != nullptr && std::string_view(line) == "line\n" ? 0 : 1);
            })),
            0);
  put(a, "more");
  EXPECT_TAKES(b, "more");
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

CASE(AsynchronousIo, ReadsUnreadBytes) {
  put(a, "hello");
  aiocb request{};
  request.aio_fildes = b;
  request.aio_buf = scratch;
  request.aio_nbytes = 100;
  EXPECT_GIVES(aio_read(&request), 0);
  EXPECT_TRUE(eventually([&] { return aio_error(&request) != EINPROGRESS; }));
  EXPECT_GIVES(aio_return(&request), 5);
  EXPECT_STREQ(scratch, "hello");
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
