// Every way into the kernel that moves a socket's bytes must see the same stream.
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "harness/suite.hpp"

// What _FORTIFY_SOURCE turns calls into.
extern "C" {
ssize_t __read_chk(int, void*, size_t, size_t);
ssize_t __recv_chk(int, void*, size_t, size_t, int);
ssize_t __recvfrom_chk(int, void*, size_t, size_t, int, sockaddr*, socklen_t*);
int __poll_chk(pollfd*, nfds_t, int, size_t);
int __ppoll_chk(pollfd*, nfds_t, const timespec*, const sigset_t*, size_t);
}

namespace nearwire::differential {
namespace {

iovec piece(const char* text) {
  return {const_cast<char*>(text), strlen(text)};
}

struct Pipe {
  Pipe() { must(pipe(&out), "pipe"); }
  int out = -1;
  int in = -1;
};

CASE(Vectors, GatherAndScatter) {
  const iovec out[] = {piece("he"), piece(""), piece("llo w"), piece("orld")};
  EXPECT_SENDS(writev(a, out, 4), 11);
  const iovec in[] = {{scratch + 20, 6}, {nullptr, 0}, {scratch, 10}};
  EXPECT_GIVES(readv(b, in, 3), 11);
  EXPECT_STREQ(scratch + 20, "hello ");
  EXPECT_STREQ(scratch, "world");
}

CASE(Vectors, OfTheGreatestLength) {
  std::string sent = pattern(3072);
  std::string received(sent.size(), 0);
  std::vector<iovec> out;
  std::vector<iovec> in;
  for (size_t i = 0; i < sent.size(); i += 3) {
    out.push_back({&sent[i], 3});
    in.push_back({&received[i], 3});
  }
  EXPECT_SENDS(writev(a, out.data(), 1024), 3072);
  EXPECT_GIVES(readv(b, in.data(), 1024), 3072);
  EXPECT_TRUE(same_bytes(received, sent));
}

CASE(Vectors, PositionedFormsWorkOnlyWithoutAPosition) {
  const iovec out = piece("abc");
  const iovec in{scratch, 3};
  EXPECT_SENDS(pwritev2(a, &out, 1, -1, 0), 3);
  EXPECT_SENDS(pwritev64v2(a, &out, 1, -1, 0), 3);
  EXPECT_GIVES(pwritev2(a, &out, 1, 0, 0), -ESPIPE);
  EXPECT_GIVES(pread(b, scratch, 3, 0), -ESPIPE);
  EXPECT_GIVES(preadv2(b, &in, 1, 0, 0), -ESPIPE);
  EXPECT_GIVES(preadv2(b, &in, 1, -1, 0), 3);
  // Older kernels refuse RWF_NOWAIT on every socket, which one that was never connected shows.
  const int unconnected = socket(AF_INET, SOCK_DGRAM, 0);
  const bool refused = preadv2(unconnected, &in, 1, -1, RWF_NOWAIT) < 0 && errno == EOPNOTSUPP;
  close(unconnected);
  EXPECT_GIVES(preadv64v2(b, &in, 1, -1, RWF_NOWAIT), refused ? -EOPNOTSUPP : 3);
  EXPECT_GIVES(preadv2(b, &in, 1, -1, RWF_NOWAIT), refused ? -EOPNOTSUPP : -EAGAIN);
}

CASE(Messages, SeveralInOneCall) {
  iovec pieces[] = {piece("one "), piece("two "), piece("three")};
  mmsghdr messages[3]{};
  for (int i = 0; i < 3; ++i) messages[i].msg_hdr = {nullptr, 0, &pieces[i], 1, nullptr, 0, 0};
  step();
  const RingWatch watch;
  EXPECT_EQ(sendmmsg(a, messages, 3, 0), 3);
  EXPECT_TRUE(watch.carried(13));
  EXPECT_EQ(messages[2].msg_len, 5U);
  for (size_t i = 0; i < 3; ++i) pieces[i] = {scratch + 8 * i, 8};
  EXPECT_GIVES(recvmmsg(b, messages, 3, MSG_WAITFORONE, nullptr), 2);
  EXPECT_EQ(std::pair(messages[0].msg_len, messages[1].msg_len), std::pair(8U, 5U));
  EXPECT_STREQ(scratch, "one two three");
  EXPECT_GIVES(recvmmsg(b, messages, 3, MSG_DONTWAIT, nullptr), -EAGAIN);
  put(a, "first...");
  EXPECT_GIVES(
      meanwhile([&] { return recvmmsg(b, messages, 2, 0, nullptr); }, [&] { put_at_once(a, "second"); }), 2);
}

CASE(Symbols, Fortified) {
  put(a, "abcdef");
  pollfd entry{b, POLLIN, 0};
  EXPECT_GIVES(__poll_chk(&entry, 1, -1, sizeof entry), 1);
  EXPECT_GIVES(__ppoll_chk(&entry, 1, nullptr, nullptr, sizeof entry), 1);
  EXPECT_GIVES(__read_chk(b, scratch, 2, 2), 2);
  EXPECT_GIVES(__recv_chk(b, scratch + 2, 2, 2, 0), 2);
  EXPECT_GIVES(__recvfrom_chk(b, scratch + 4, 2, 2, 0, nullptr, nullptr), 2);
  EXPECT_STREQ(scratch, "abcdef");
}

CASE(Symbols, FortifiedStillCatchOverflows) {
  put(a, "abcdef");
  EXPECT_EQ(exit_status(in_child([&] {
              close(STDERR_FILENO);
              __read_chk(b, scratch, 6, 2);
            })),
            -SIGABRT);
}

CASE(Symbols, SixtyFourBitForms) {
  EXPECT_SENDS(sendfile64(a, file_with("hello"), nullptr, 5), 5);
  const int copy = fcntl64(b, F_DUPFD_CLOEXEC, 100);
  EXPECT_GIVES(fcntl64(copy, F_SETFL, O_NONBLOCK), 0);
  EXPECT_GIVES(read(copy, scratch, 9), 5);
  EXPECT_GIVES(read(b, scratch, 9), -EAGAIN);
}

CASE(Symbols, SyscallFunction) {
  EXPECT_SENDS(syscall(SYS_write, a, "abc", 3), 3);
  EXPECT_SENDS(syscall(SYS_sendto, a, "def", 3, 0, nullptr, 0), 3);
  pollfd entry{b, POLLIN, 0};
  EXPECT_GIVES(syscall(SYS_poll, &entry, 1, -1), 1);
  const long epoll = syscall(SYS_epoll_create1, 0);
  epoll_event event{EPOLLIN, {}};
  EXPECT_GIVES(syscall(SYS_epoll_ctl, epoll, EPOLL_CTL_ADD, b, &event), 0);
  EXPECT_GIVES(syscall(SYS_epoll_wait, epoll, &event, 1, -1), 1);
  EXPECT_GIVES(syscall(SYS_read, syscall(SYS_dup, b), scratch, 9), 6);
  EXPECT_STREQ(scratch, "abcdef");
  EXPECT_GIVES(syscall(SYS_recvfrom, b, scratch, 9, MSG_DONTWAIT, nullptr, nullptr), -EAGAIN);
}

CASE(Symbols, SuccessLeavesErrnoAlone) {
  put(a, "abc");
  errno = EDOM;
  EXPECT_EQ(write(a, "def", 3) + mask(b, kIn) + read(b, scratch, 9) + close(a), 3 + kIn + 6);
  EXPECT_EQ(errno, EDOM);
}

CASE(Sendfile, MovesOnlyTheOffsetItWasGiven) {
  const int file = file_with("hello world");
  off_t offset = 6;
  EXPECT_SENDS(sendfile(a, file, &offset, 100), 5);
  EXPECT_EQ(offset, 11);
  EXPECT_SENDS(sendfile(a, file, nullptr, 5), 5);
  EXPECT_GIVES(lseek(file, 0, SEEK_CUR), 5);
  EXPECT_GIVES(sendfile(a, file, &offset, 100), 0);
  EXPECT_GIVES(sendfile(a, 900, nullptr, 1), -EBADF);
  offset = -1;
  EXPECT_GIVES(sendfile(a, file, &offset, 1), -EINVAL);
  EXPECT_EQ(take(b, 100), "worldhello");
}

CASE(Sendfile, KeepsItsPlaceAmongWrites) {
  put(a, "head ");
  EXPECT_GIVES(sendfile(a, file_with(pattern(300'000)), nullptr, 300'000), 300'000);
  put(a, " tail");
  EXPECT_TAKES(b, "head " + pattern(300'000) + " tail");
}

CASE(Sendfile, ConsumesNoMoreThanTheSocketTook) {
  constexpr size_t kSize = 16 << 20;
  const int file = file_with(pattern(kSize));
  set_nonblocking(a);
  step();
  size_t sent = 0;
  for (ssize_t count = 0; (count = sendfile(a, file, nullptr, kSize)) > 0;) sent += count;
  EXPECT_LT(sent, kSize);
  EXPECT_GIVES(lseek(file, 0, SEEK_CUR), sent);
  EXPECT_TAKES(b, pattern(sent));
}

HEAVY_CASE(Sendfile, AsleepInOneThreadWhileAnotherRunsACommand) {
  constexpr size_t kSize = 16 << 20;
  const int file = file_with(pattern(kSize));
  put(a, "unread");
  const auto send_everything = [&] {
    for (off_t offset = 0; offset < off_t{kSize};) must(sendfile(b, file, &offset, 2 * kSize), "sendfile");
    return 0;
  };
  meanwhile(send_everything, [&] {
    usleep(200'000);  // until it sleeps for TCP's window, and not for the ring
    EXPECT_EQ(system("true"), 0);
    EXPECT_TAKES(a, pattern(kSize));
  });
  EXPECT_TAKES(b, "unread");
}

HEAVY_CASE(Sendfile, NeverSendsAFileThatTookItsFilesNumber) {
  const std::string bytes = pattern(16 << 20);
  const int file = file_with(bytes);
  const int other = file_with(std::string(bytes.size(), 'S'));
  put(b, "unread");
  std::string got;
  const auto send_and_end = [&] {
    const long sent = sendfile(a, file, nullptr, bytes.size());
    shutdown(a, SHUT_WR);
    return sent;
  };
  const long sent = meanwhile(send_and_end, [&] {
    must(dup2(other, file), "dup2");
    Outcome end{};
    got = take_rest(b, &end);
  });
  EXPECT_GT(sent, 0);
  EXPECT_TRUE(same_bytes(got, std::string_view(bytes).substr(0, sent)));
  EXPECT_GIVES(lseek(other, 0, SEEK_CUR), 0);
}

HEAVY_CASE(Sendfile, WithUnreadBytesOutlastsTheCloseOfItsFile) {
  const std::string bytes = pattern(16 << 20);
  const int file = file_with(bytes);
  const int copy = must(dup(file), "dup");
  put(b, "unread");
  const auto close_and_read = [&] {
    EXPECT_GIVES(close(file), 0);
    EXPECT_GIVES(file_with("other"), file);
    EXPECT_TAKES(b, bytes);
  };
  set_option(b, SO_RCVTIMEO, timeval{10, 0});
  EXPECT_GIVES(meanwhile([&] { return sendfile(a, file, nullptr, bytes.size()); }, close_and_read),
               bytes.size());
  EXPECT_GIVES(lseek(copy, 0, SEEK_CUR), bytes.size());
  EXPECT_GIVES(lseek(file, 0, SEEK_CUR), 0);
}

// The ring has spilled by then, so the kernel makes the call.
HUGE_CASE(Sendfile, WithAReadOnlyOffsetKeepsTheOrder) {
  static const off_t kStart = 0;
  const std::string bytes = pattern(1'100'000);
  set_nonblocking(a);
  set_option(a, SO_SNDBUFFORCE, 1 << 20);
  for (size_t sent = 0; sent < bytes.size(); sent += 1000)
    put_at_once(a, std::string_view(bytes).substr(sent, 1000));
  EXPECT_GIVES(sendfile(a, file_with("file"), const_cast<off_t*>(&kStart), 4), -EFAULT);
  set_option(b, SO_RCVTIMEO, timeval{10, 0});
  EXPECT_TAKES(b, bytes);
  put_at_once(a, "next");
  EXPECT_TAKES(b, "filenext");
}

CASE(Sendfile, FromASocketToAPipe) {
  put(a, "hello");
  const Pipe pipe;
  EXPECT_GIVES(sendfile(pipe.in, b, nullptr, 100), 5);
  EXPECT_GIVES(read(pipe.out, scratch, 100), 5);
  EXPECT_STREQ(scratch, "hello");
}

CASE(Splice, FromAPipe) {
  const Pipe pipe;
  EXPECT_GIVES(splice(pipe.out, nullptr, a, nullptr, 100, SPLICE_F_NONBLOCK), -EAGAIN);
  must(write(pipe.in, "hello world", 11), "write");
  EXPECT_GIVES(splice(pipe.out, nullptr, a, nullptr, 5, 0), 5);
  EXPECT_GIVES(splice(pipe.out, nullptr, a, nullptr, 100, 0), 6);
  close(pipe.in);
  EXPECT_GIVES(splice(pipe.out, nullptr, a, nullptr, 100, 0), 0);
  EXPECT_GIVES(splice(file_with("no pipe"), nullptr, a, nullptr, 100, 0), -EINVAL);
  EXPECT_EQ(take(b, 100), "hello world");
}

CASE(Splice, ToAPipe) {
  const Pipe pipe;
  put(a, "hello world");
  EXPECT_GIVES(splice(b, nullptr, file_with(""), nullptr, 5, 0), -EINVAL);
  EXPECT_GIVES(splice(b, nullptr, pipe.in, nullptr, 5, 0), 5);
  EXPECT_GIVES(splice(b, nullptr, pipe.in, nullptr, 100, 0), 6);
  EXPECT_GIVES(meanwhile([&] { return splice(b, nullptr, pipe.in, nullptr, 100, 0); }, [&] { put(a, "!"); }),
               1);
  EXPECT_GIVES(read(pipe.out, scratch, 100), 12);
  EXPECT_STREQ(scratch, "hello world!");
  set_nonblocking(b);
  EXPECT_GIVES(splice(b, nullptr, pipe.in, nullptr, 100, 0), -EAGAIN);
}

CASE(Splice, ToAPipeThatHasNoReaderFailsWithNoWait) {
  const Pipe pipe;
  close(pipe.out);
  EXPECT_GIVES(splice(b, nullptr, pipe.in, nullptr, 100, 0), -EPIPE);
  EXPECT_EQ(sigpipes(), 1);
}

CASE(Splice, ToAFullPipeWaitsForRoom) {
  const Pipe pipe;
  put(a, "hello");
  must(fcntl(pipe.in, F_SETPIPE_SZ, sizeof scratch), "F_SETPIPE_SZ");
  must(write(pipe.in, scratch, sizeof scratch), "write");
  EXPECT_GIVES(meanwhile([&] { return splice(b, nullptr, pipe.in, nullptr, 2, 0); },
                         [&] { must(read(pipe.out, scratch, sizeof scratch), "read"); }),
               2);
  EXPECT_TAKES(b, "llo");
}

HEAVY_CASE(Splice, ToASlowSocketWithUnreadBytesLeavesItsTimeoutAlone) {
  const Pipe pipe;
  const std::string bytes = pattern(1 << 20);
  put(b, "unread");
  set_option(a, SO_SNDBUF, 16'384);
  must(fcntl(pipe.in, F_SETPIPE_SZ, bytes.size()), "F_SETPIPE_SZ");
  must(write(pipe.in, bytes.data(), bytes.size()), "write");
  const auto look_and_read = [&] {
    for (size_t at = 0; at < bytes.size(); at += 4096) {
      timeval timeout{1, 1};
      socklen_t size = sizeof timeout;
      must(getsockopt(a, SOL_SOCKET, SO_SNDTIMEO, &timeout, &size), "getsockopt");
      ASSERT_EQ(timeout.tv_sec + timeout.tv_usec, 0);
      ASSERT_TRUE(takes(b, std::string_view(bytes).substr(at, 4096)));
    }
  };
  EXPECT_GIVES(meanwhile([&] { return splice(pipe.out, nullptr, a, nullptr, 2 << 20, 0); }, look_and_read),
               bytes.size());
  EXPECT_TAKES(a, "unread");
}

HEAVY_CASE(Splice, WithUnreadBytesOutlastsTheCloseOfItsPipe) {
  const Pipe pipe;
  put(b, "unread");
  const auto close_and_fill = [&] {
    EXPECT_GIVES(close(pipe.out), 0);
    EXPECT_GIVES(write(pipe.in, "hello", 5), 5);
  };
  ASSERT_EQ(meanwhile([&] { return splice(pipe.out, nullptr, a, nullptr, 100, 0); }, close_and_fill), 5);
  EXPECT_TAKES(b, "hello");
  EXPECT_GIVES(write(pipe.in, "!", 1), -EPIPE);
}

HEAVY_CASE(Splice, NeverEmptiesAPipeThatTookItsPipesNumber) {
  const Pipe pipe;
  const Pipe other;
  const std::string bytes = pattern(1 << 20);
  put(b, "unread");
  set_option(a, SO_SNDBUF, 16'384);
  set_option(b, SO_RCVBUF, 65'536);
  must(fcntl(pipe.in, F_SETPIPE_SZ, bytes.size()), "F_SETPIPE_SZ");
  must(write(pipe.in, bytes.data(), bytes.size()), "write");
  must(write(other.in, "secret", 6), "write");
  std::string got;
  const auto send_and_end = [&] {
    const long sent = splice(pipe.out, nullptr, a, nullptr, bytes.size(), 0);
    shutdown(a, SHUT_WR);
    return sent;
  };
  const long sent = meanwhile(send_and_end, [&] {
    must(dup2(other.out, pipe.out), "dup2");
    Outcome end{};
    got = take_rest(b, &end);
  });
  EXPECT_GT(sent, 0);
  EXPECT_TRUE(same_bytes(got, std::string_view(bytes).substr(0, sent)));
  EXPECT_GIVES(ioctl_value(other.out, FIONREAD), 6);
}

CASE(Splice, ToAFullOrBrokenPipeKeepsTheBytes) {
  const Pipe pipe;
  put(a, "hello");
  must(fcntl(pipe.in, F_SETPIPE_SZ, sizeof scratch), "F_SETPIPE_SZ");
  must(write(pipe.in, scratch, sizeof scratch), "write");
  EXPECT_GIVES(splice(b, nullptr, pipe.in, nullptr, 100, SPLICE_F_NONBLOCK), -EAGAIN);
  close(pipe.out);
  EXPECT_GIVES(splice(b, nullptr, pipe.in, nullptr, 100, 0), -EPIPE);
  EXPECT_EQ(sigpipes(), 1);
  EXPECT_TAKES(b, "hello");
}

CASE(Splice, ToAFullSocketKeepsTheBytes) {
  const Pipe pipe;
  set_nonblocking(a);
  step();
  size_t sent = 0;
  size_t piped = 0;
  for (ssize_t count = 0; count >= 0; count = splice(pipe.out, nullptr, a, nullptr, 1 << 20, 0)) {
    sent += count;
    if (sent == piped) piped += must(write(pipe.in, pattern(50'000, piped).data(), 50'000), "write");
  }
  EXPECT_GIVES(ioctl_value(pipe.out, FIONREAD), piped - sent);
  EXPECT_TAKES(b, pattern(sent));
}

}  // namespace
}  // namespace nearwire::differential
