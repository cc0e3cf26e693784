// Reading and writing: flags, counts, bad buffers and back-pressure.
#include <linux/net_tstamp.h>
#include <linux/sockios.h>
#include <sys/uio.h>

#include <climits>
#include <thread>

#include "harness/suite.hpp"

// It needs timespec.
#include <linux/errqueue.h>

namespace nearwire::differential {
namespace {

CASE(Reading, OneReadTakesEverythingThatArrived) {
  put(a, "one ");
  put(a, "two ");
  put(a, pattern(20'000));
  EXPECT_GIVES(ioctl_value(b, FIONREAD), 20'008);
  EXPECT_TRUE(same_bytes(take(b, 30'000), "one two " + pattern(20'000)));
}

CASE(Reading, PeekLeavesTheBytes) {
  put(a, "hello");
  put(a, " world");
  EXPECT_EQ(take(b, 3, MSG_PEEK), "hel");
  EXPECT_EQ(take(b, 100, MSG_PEEK), "hello world");
  EXPECT_TAKES(b, "he");
  EXPECT_EQ(take(b, 100, MSG_PEEK), "llo world");
  EXPECT_GIVES(ioctl_value(b, FIONREAD), 9);
}

CASE(Reading, PeekOffsetAdvances) {
  put(a, "hello world");
  const int start = 0;
  if (setsockopt(b, SOL_SOCKET, SO_PEEK_OFF, &start, sizeof start) != 0) return;  // TCP has it from Linux 6.9
  EXPECT_EQ(take(b, 5, MSG_PEEK), "hello");
  EXPECT_EQ(take(b, 3, MSG_PEEK), " wo");
  EXPECT_TAKES(b, "hel");
  EXPECT_GIVES(option(b, SO_PEEK_OFF), 5);
  EXPECT_EQ(take(b, 100, MSG_PEEK), "rld");
}

CASE(Reading, WaitallGathersSeveralWrites) {
  put(a, "hello");
  EXPECT_GIVES(meanwhile([&] { return recv(b, scratch, 11, MSG_WAITALL); },
                         [&] {
                           put_at_once(a, " wo");
                           put_at_once(a, "rld!");
                         }),
               11);
  EXPECT_STREQ(scratch, "hello world");
}

CASE(Reading, WaitallWithPeekWaitsForTheFullLength) {
  put(a, "hello");
  EXPECT_GIVES(meanwhile([&] { return recv(b, scratch, 11, MSG_WAITALL | MSG_PEEK); },
                         [&] { put_at_once(a, " world"); }),
               11);
  EXPECT_STREQ(scratch, "hello world");
  EXPECT_TAKES(b, "hello world");
}

CASE(Reading, APeekFillsEverySegment) {
  constexpr size_t kSegments = 100;
  set_option(a, SO_SNDBUF, 65'536);  // so that the ring takes about half
  put(a, pattern(600));
  put(a, pattern(59'400, 600));
  EXPECT_TRUE(eventually([&] { return ioctl_value(b, FIONREAD) == 60'000; }));
  for (const int flags : {+MSG_PEEK, MSG_PEEK | MSG_WAITALL, 0}) {
    std::string bytes(60'000, 0);
    iovec segments[kSegments];
    for (size_t index = 0; index < kSegments; ++index) segments[index] = {&bytes[index * 600], 600};
    msghdr message{nullptr, 0, segments, kSegments, nullptr, 0, 0};
    EXPECT_GIVES(recvmsg(b, &message, flags), 60'000);
    EXPECT_TRUE(same_bytes(bytes, pattern(60'000)));
  }
}

CASE(Reading, WaitallWithPeekEndsAtATimeoutOrTheEnd) {
  put(a, "hello");
  EXPECT_GIVES(send(a, "!", 1, MSG_ZEROCOPY), 1);  // over TCP
  set_option(b, SO_RCVTIMEO, timeval{0, 30'000});
  EXPECT_EQ(take(b, 9, MSG_WAITALL | MSG_PEEK), "hello!");
  set_option(b, SO_RCVTIMEO, timeval{});
  EXPECT_GIVES(
      meanwhile([&] { return recv(b, scratch, 9, MSG_WAITALL | MSG_PEEK); }, [&] { shutdown(a, SHUT_WR); }),
      6);
}

CASE(Reading, ANegativeTimeoutMeansNoWaitUntilItIsChanged) {
  put(a, "hello");
  set_option(b, SO_RCVTIMEO, timeval{-1, 999'000});
  EXPECT_EQ(take(b, 9, MSG_WAITALL), "hello");
  EXPECT_GIVES(read(b, scratch, 1), -EAGAIN);
  set_option(b, SO_RCVTIMEO, timeval{});
  EXPECT_GIVES(meanwhile([&] { return read(b, scratch, 1); }, [&] { put_at_once(a, "x"); }), 1);
  set_option(a, SO_SNDTIMEO, timeval{-1, 0});
  const std::string bytes = pattern(32 << 20);
  const int written = must(write(a, bytes.data(), bytes.size()), "write");
  EXPECT_LT(written, std::ssize(bytes));
  EXPECT_TAKES(b, pattern(written));
}

CASE(Reading, WaitallIsShortWithDontwaitOrAtTheEnd) {
  put(a, "hello");
  EXPECT_EQ(take(b, 9, MSG_WAITALL | MSG_DONTWAIT), "hello");
  put(a, "bye");
  EXPECT_GIVES(meanwhile([&] { return recv(b, scratch, 9, MSG_WAITALL); }, [&] { close_with_reset(a); }), 3);
  EXPECT_GIVES(recv(b, scratch, 9, MSG_WAITALL), -ECONNRESET);
}

CASE(Reading, LowWaterMarkGatesPollAndBlockingRecv) {
  put(a, "12345");
  set_option(b, SO_RCVLOWAT, 10);
  EXPECT_GIVES(mask(b), kOut);
  EXPECT_GIVES(ioctl_value(b, FIONREAD), 5);
  EXPECT_EQ(take(b, 2, 0), "12");
  EXPECT_EQ(take(b, 100), "345");
  put(a, "12345");
  EXPECT_GIVES(meanwhile([&] { return mask(b, kIn, -1); }, [&] { put(a, "67890"); }), kIn);
  EXPECT_EQ(take(b, 100, 0), "1234567890");
  EXPECT_GIVES(meanwhile([&] { return recv(b, scratch, 100, 0); }, [&] { put(a, "1234567890"); }), 10);
  const int mark = 10;
  EXPECT_GIVES(setsockopt(a, SOL_SOCKET, SO_SNDLOWAT, &mark, sizeof mark), -ENOPROTOOPT);
}

CASE(Reading, ZeroLengths) {
  EXPECT_GIVES(read(b, scratch, 0), 0);
  EXPECT_GIVES(recv(b, scratch, 0, MSG_DONTWAIT), -EAGAIN);
  EXPECT_GIVES(send(a, "", 0, 0), 0);
  EXPECT_GIVES(writev(a, nullptr, 0), 0);
  EXPECT_GIVES(mask(b), kOut);
  put(a, "hello");
  EXPECT_GIVES(recv(b, scratch, 0, 0), 0);
  EXPECT_GIVES(readv(b, nullptr, 0), 0);
  EXPECT_TAKES(b, "hello");
}

CASE(Reading, TruncDiscards) {
  put(a, "hello world");
  EXPECT_GIVES(recv(b, nullptr, 3, MSG_TRUNC), 3);
  EXPECT_GIVES(recv(b, scratch, 100, MSG_TRUNC | MSG_PEEK), 8);
  EXPECT_GIVES(recv(b, scratch, 3, MSG_TRUNC), 3);
  EXPECT_STREQ(scratch, "");
  EXPECT_TAKES(b, "world");
}

CASE(Reading, GivesNoAddressAndNoControlData) {
  put(a, "hello world");
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  EXPECT_GIVES(recvfrom(b, scratch, 5, 0, reinterpret_cast<sockaddr*>(&address), &size), 5);
  EXPECT_EQ(size, 0U);
  iovec piece{scratch, 100};
  char control[64];
  msghdr message{&address, sizeof address, &piece, 1, control, sizeof control, MSG_OOB};
  EXPECT_GIVES(recvmsg(b, &message, 0), 6);
  EXPECT_EQ(message.msg_namelen, 0U);
  EXPECT_EQ(message.msg_controllen, 0U);
  EXPECT_EQ(message.msg_flags, 0);
}

CASE(Reading, InqCountsWhatRemains) {
  put(a, "hello world");
  set_option(b, TCP_INQ, 1, IPPROTO_TCP);
  iovec piece{scratch, 5};
  alignas(cmsghdr) char control[64]{};
  msghdr message{nullptr, 0, &piece, 1, control, sizeof control, 0};
  EXPECT_GIVES(recvmsg(b, &message, 0), 5);
  ASSERT_NE(CMSG_FIRSTHDR(&message), nullptr);
  EXPECT_EQ(*reinterpret_cast<int*>(CMSG_DATA(CMSG_FIRSTHDR(&message))), 6);
}

CASE(Reading, ErrorQueueHoldsNoStreamBytes) {
  put(a, "hello");
  EXPECT_GIVES(recv(b, scratch, 5, MSG_ERRQUEUE), -EAGAIN);
  EXPECT_GIVES(recv(b, scratch, 5, MSG_OOB), -EINVAL);
  EXPECT_TAKES(b, "hello");
}

CASE(Reading, CountsLeaveOutTheFinAndWhatThePeerHolds) {
  put(a, "hello");
  EXPECT_TRUE(eventually([&] { return ioctl_value(a, SIOCOUTQ) == 0; }));
  EXPECT_GIVES(shutdown(a, SHUT_WR), 0);
  EXPECT_GIVES(ioctl_value(b, FIONREAD), 5);
  EXPECT_TAKES(b, "hello");
  EXPECT_GIVES(ioctl_value(b, FIONREAD), 0);
}

CASE(Reading, CountsAddUpWhenFull) {
  const long written = static_cast<long>(fill(a));
  EXPECT_TRUE(eventually([&] { return ioctl_value(a, SIOCOUTQ) + ioctl_value(b, FIONREAD) == written; }));
}

CASE(BadBuffers, ReadKeepsTheData) {
  char* bad = edge_of_memory();
  put(a, "hello");
  EXPECT_GIVES(read(b, bad, 5), -EFAULT);
  EXPECT_GIVES(recv(b, bad, 5, MSG_PEEK), -EFAULT);
  EXPECT_GIVES(read(b, const_cast<char*>("read-only"), 5), -EFAULT);
  const iovec piece{bad, 5};
  EXPECT_GIVES(readv(b, &piece, 1), -EFAULT);
  EXPECT_GIVES(readv(b, reinterpret_cast<iovec*>(bad), 1), -EFAULT);
  EXPECT_GIVES(recvmsg(b, reinterpret_cast<msghdr*>(bad), 0), -EFAULT);
  EXPECT_GIVES(ioctl(b, FIONREAD, bad), -EFAULT);
  EXPECT_GIVES(poll(reinterpret_cast<pollfd*>(bad), 1, 0), -EFAULT);
  EXPECT_TAKES(b, "hello");
}

CASE(BadBuffers, WriteSendsNothing) {
  char* bad = edge_of_memory();
  put(a, "hello");
  EXPECT_GIVES(write(a, bad, 5), -EFAULT);
  EXPECT_GIVES(write(a, bad - 2, 5), -EFAULT);
  EXPECT_GIVES(writev(a, reinterpret_cast<iovec*>(bad), 1), -EFAULT);
  EXPECT_GIVES(sendmsg(a, reinterpret_cast<msghdr*>(bad), 0), -EFAULT);
  put(a, " world");
  EXPECT_EQ(take(b, 100), "hello world");
}

CASE(BadBuffers, BufferMayEndWhereMemoryDoes) {
  char* edge = edge_of_memory();
  EXPECT_SENDS(write(a, edge - 5, 5), 5);
  EXPECT_GIVES(read(b, edge - 5, 100), 5);
}

CASE(BadBuffers, ProgramsOwnFaultHandlerIsNotCalled) {
  on_signal(SIGSEGV, [](int) { _exit(255); });
  put(a, "hello");
  EXPECT_GIVES(read(b, edge_of_memory(), 5), -EFAULT);
  EXPECT_TAKES(b, "hello");
}

CASE(BadBuffers, ProgramsOwnFaultsStillReachIt) {
  put(a, "hello");
  const auto touch = [] { *static_cast<volatile char*>(edge_of_memory()) = 1; };
  EXPECT_EQ(exit_status(in_child(touch)), -SIGSEGV);
  on_signal(SIGSEGV, [](int) { _exit(42); });
  EXPECT_EQ(exit_status(in_child(touch)), 42);
}

CASE(BadBuffers, BadVectorsAreRefused) {
  put(a, "hello");
  const std::vector<iovec> many(IOV_MAX + 1, iovec{scratch, 1});
  EXPECT_GIVES(readv(b, many.data(), IOV_MAX + 1), -EINVAL);
  EXPECT_GIVES(writev(a, many.data(), IOV_MAX + 1), -EINVAL);
  const iovec negative{scratch, ~size_t{0}};
  EXPECT_GIVES(readv(b, &negative, 1), -EINVAL);
  EXPECT_GIVES(writev(a, &negative, 1), -EINVAL);
  EXPECT_EQ(take(b, 100), "hello");
}

CASE(Urgent, OnlyTheLastByteIsUrgentAndReadsStopAtTheMark) {
  put(a, "abc");
  EXPECT_GIVES(send(a, "de!", 3, MSG_OOB), 3);
  put(a, "fgh");
  EXPECT_GIVES(mask(b), kIn | kOut | kPri);
  EXPECT_GIVES(ioctl_value(b, FIONREAD), 5);
  EXPECT_GIVES(sockatmark(b), 0);
  EXPECT_EQ(take(b, 100), "abcde");
  EXPECT_GIVES(ioctl_value(b, SIOCATMARK), 1);
  EXPECT_EQ(take(b, 1, MSG_OOB), "!");
  EXPECT_GIVES(recv(b, scratch, 1, MSG_OOB), -EINVAL);
  EXPECT_EQ(take(b, 100), "fgh");
}

CASE(Urgent, MarkRightAfterUnreadBytes) {
  put(a, "abc");
  EXPECT_GIVES(send(a, "!", 1, MSG_OOB), 1);
  put(a, "def");
  EXPECT_GIVES(ioctl_value(b, SIOCATMARK), 0);
  EXPECT_EQ(take(b, 100), "abc");
  EXPECT_GIVES(ioctl_value(b, SIOCATMARK), 1);
  EXPECT_EQ(take(b, 100), "def");
}

CASE(Urgent, Inline) {
  put(a, "abc");
  set_option(b, SO_OOBINLINE, 1);
  EXPECT_GIVES(send(a, "!", 1, MSG_OOB), 1);
  put(a, "def");
  EXPECT_EQ(take(b, 100), "abc");
  EXPECT_EQ(take(b, 100), "!def");
}

CASE(Writing, MegabytesFitBeforeThePeerReads) {
  const std::string bytes = pattern(1 << 20);
  for (const int socket : {a, b}) EXPECT_GIVES(write(socket, bytes.data(), bytes.size()), bytes.size());
  for (const int socket : {a, b}) EXPECT_TAKES(socket, bytes);
}

CASE(Writing, FullSocketPushesBackUntilThePeerReads) {
  const size_t written = fill_to_the_brim(a);
  EXPECT_LT(written, 16U << 20);
  EXPECT_GIVES(mask(a), 0);
  EXPECT_GIVES(meanwhile([&] { return mask(a, kOut, -1); }, [&] { EXPECT_TAKES(b, pattern(written)); }),
               kOut);
  warm_up(a, b);
}

CASE(Writing, BufferSizesReadBackDoubled) {
  set_option(a, SO_SNDBUF, 16'384);
  EXPECT_GIVES(option(a, SO_SNDBUF), 32'768);
  put(a, "hello");
  EXPECT_TAKES(b, "hello");
}

CASE(Writing, SmallBuffersPushBackSoon) {
  set_option(a, SO_SNDBUF, 4096);
  set_option(b, SO_RCVBUF, 32'768);
  const size_t written = fill(a);
  EXPECT_LT(written, 200'000U);
  EXPECT_TAKES(b, pattern(written));
}

HEAVY_CASE(Writing, MoreAndCorkGoOutByThemselves) {
  put(a, "one ");
  EXPECT_GIVES(send(a, "two ", 4, MSG_MORE), 4);
  EXPECT_TAKES(b, "one two ");
  set_option(a, TCP_CORK, 1, IPPROTO_TCP);
  put(a, "three");
  EXPECT_TAKES(b, "three");
}

CASE(Writing, UncorkingKeepsTheOrder) {
  put(a, "one ");
  set_option(a, TCP_CORK, 1, IPPROTO_TCP);
  put(a, "two ");
  set_option(a, TCP_CORK, 0, IPPROTO_TCP);
  EXPECT_GIVES(send(a, "three ", 6, MSG_MORE), 6);
  put(a, "four");
  EXPECT_TAKES(b, "one two three four");
}

CASE(Writing, ZeroCopyIsAcknowledgedOnTheErrorQueue) {
  put(a, "one ");
  EXPECT_GIVES(send(a, "two ", 4, MSG_ZEROCOPY), 4);  // without the option, the flag means nothing
  set_option(a, SO_ZEROCOPY, 1);
  EXPECT_GIVES(send(a, "three", 5, MSG_ZEROCOPY), 5);
  EXPECT_TAKES(b, "one two three");
  EXPECT_GIVES(mask(a, 0, 5000), kErr);
  msghdr message{nullptr, 0, nullptr, 0, scratch, sizeof scratch, 0};
  EXPECT_GIVES(recvmsg(a, &message, MSG_ERRQUEUE), 0);
  EXPECT_GT(message.msg_controllen, 0U);
}

HEAVY_CASE(Writing, AZeroCopySendThatWaitsHasOneNumber) {
  const std::string bytes = pattern(16 << 20);
  put(b, "unread");
  set_option(a, SO_ZEROCOPY, 1);
  EXPECT_GIVES(meanwhile([&] { return send(a, bytes.data(), bytes.size(), MSG_ZEROCOPY); },
                         [&] { EXPECT_TAKES(b, bytes); }),
               bytes.size());
  EXPECT_GIVES(mask(a, 0, 5000), kErr);
  alignas(cmsghdr) char control[128]{};
  msghdr message{nullptr, 0, nullptr, 0, control, sizeof control, 0};
  EXPECT_GIVES(recvmsg(a, &message, MSG_ERRQUEUE), 0);
  EXPECT_EQ(reinterpret_cast<sock_extended_err*>(CMSG_DATA(CMSG_FIRSTHDR(&message)))->ee_data, 0U);
  EXPECT_GIVES(mask(a, 0, 50), 0);
}

void expect_stamp_at_last_byte(int a, int b) {
  const std::string bytes = pattern(16 << 20);
  iovec piece{const_cast<char*>(bytes.data()), bytes.size()};
  alignas(cmsghdr) char control[256]{};
  msghdr message{nullptr, 0, &piece, 1, control, CMSG_SPACE(sizeof(int)), 0};
  *CMSG_FIRSTHDR(&message) = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SO_TIMESTAMPING};
  *reinterpret_cast<int*>(CMSG_DATA(CMSG_FIRSTHDR(&message))) = SOF_TIMESTAMPING_TX_ACK;
  const auto expect_no_stamp_and_read = [&] {
    EXPECT_GIVES(mask(a, 0, 50), 0);
    EXPECT_TAKES(b, std::string_view(bytes).substr(0, 6 << 20));
    EXPECT_GIVES(mask(a, 0, 50), 0);
    EXPECT_TAKES(b, std::string_view(bytes).substr(6 << 20));
  };
  // A stamp carries a copy of its packet, and the kernel drops it if the sender's receive buffer has no room.
  set_option(a, SO_RCVBUF, 4 << 20);
  set_option(b, SO_RCVBUF, 256 << 10);
  EXPECT_GIVES(meanwhile([&] { return sendmsg(a, &message, 0); }, expect_no_stamp_and_read), bytes.size());
  EXPECT_GIVES(mask(a, 0, 5000), kErr);
}

HEAVY_CASE(Writing, ASendThatWaitsIsStampedAtItsLastByte) {
  expect_stamp_at_last_byte(a, b);
}

HEAVY_CASE(Writing, ASendThatWaitsOnUnreadBytesIsStampedAtItsLastByte) {
  put(b, "unread");
  expect_stamp_at_last_byte(a, b);
  EXPECT_TAKES(a, "unread");
}

CASE(Writing, ABadControlMessageSendsNothingBesideUnreadBytes) {
  put(b, "unread");
  iovec piece{scratch, 100};
  alignas(cmsghdr) char control[CMSG_SPACE(0)]{};
  msghdr message{nullptr, 0, &piece, 1, control, sizeof control, 0};
  *CMSG_FIRSTHDR(&message) = {CMSG_LEN(0), SOL_SOCKET, SO_TIMESTAMPING};
  EXPECT_GIVES(sendmsg(a, &message, 0), -EINVAL);
  put(a, "next");
  EXPECT_EQ(take(b, 1000, 0), "next");
}

HEAVY_CASE(Writing, AWriteThatWaitsOnUnreadBytesOutlastsTheReuseOfItsNumber) {
  const std::string bytes = pattern(16 << 20);
  put(b, "unread");
  const auto replace_and_read = [&] {
    int ends[2];
    const int copy = must(dup(a), "dup");  // or the close would reset the connection
    close(a);
    must(pipe(ends), "pipe");
    EXPECT_TAKES(b, bytes);
    EXPECT_TAKES(copy, "unread");
  };
  EXPECT_GIVES(meanwhile([&] { return write(a, bytes.data(), bytes.size()); }, replace_and_read),
               bytes.size());
}

CASE(Writing, AddressIsIgnoredWhenConnected) {
  const sockaddr_in6 elsewhere{AF_INET6, 9, 0, IN6ADDR_LOOPBACK_INIT, 0};
  EXPECT_GIVES(sendto(a, "hello", 5, 0, reinterpret_cast<const sockaddr*>(&elsewhere), sizeof elsewhere), 5);
  EXPECT_TAKES(b, "hello");
}

HEAVY_CASE(Reading, SleepingCallsOutlastAChangeToNonBlocking) {
  const std::string bytes = pattern(32 << 20);
  const auto change_and_then = [](int socket, const std::function<void()>& action) {
    return [=] {
      set_nonblocking(socket);
      usleep(700'000);  // long enough for a reader to move its sleep from the ring to the kernel
      action();
    };
  };
  EXPECT_EQ(meanwhile([&] { return read(a, scratch, 10); }, change_and_then(a, [&] { put_at_once(b, "x"); })),
            1);
  set_nonblocking(a, false);
  const auto write_and_end = [&] {
    put_at_once(a, bytes);
    return shutdown(a, SHUT_WR);
  };
  meanwhile(write_and_end, change_and_then(a, [&] { EXPECT_TAKES(b, bytes); }));
}

// No read ends where a write does, so the reader is level with the writer only in the middle of a call.
HEAVY_CASE(Reading, WaitAllFindsItsWayBackToTheRing) {
  constexpr size_t kTotal = 64 << 20;
  constexpr size_t kRead = 1'000'003;
  constexpr size_t kWrite = 32 << 10;
  const std::string bytes = pattern(kTotal);
  const RingWatch watch;
  EXPECT_GIVES(send(a, bytes.data(), 1, MSG_ZEROCOPY), 1);  // over TCP
  const std::jthread writer([&] {
    for (size_t at = 1; at < kTotal; at += kWrite) {
      while (ioctl_value(b, FIONREAD) > 0) usleep(50);
      put_at_once(a, std::string_view(bytes).substr(at, kWrite));
    }
  });
  for (size_t at = 0; at < kTotal; at += kRead) EXPECT_TAKES(b, std::string_view(bytes).substr(at, kRead));
  EXPECT_TRUE(watch.carried(kTotal / 4));
}

HEAVY_CASE(Reading, WaitAllBehindOneLongWrite) {
  constexpr size_t kTotal = 64 << 20;
  constexpr size_t kRead = 1'000'003;
  const std::string bytes = pattern(kTotal);
  EXPECT_GIVES(send(a, bytes.data(), 1, MSG_ZEROCOPY), 1);  // over TCP
  const std::jthread writer([&] { put_at_once(a, std::string_view(bytes).substr(1)); });
  for (size_t at = 0; at < kTotal; at += kRead) EXPECT_TAKES(b, std::string_view(bytes).substr(at, kRead));
}

// At this reader's pace, waiting for room in the ring would take ten minutes.
HEAVY_CASE(Writing, SlowReaderDoesNotHoldUpWhatFitsInTheKernel) {
  const std::string bytes = pattern(1500 << 10);
  const std::jthread reader([&](const std::stop_token& stop) {
    for (char byte = 0; !stop.stop_requested(); usleep(1000)) recv(b, &byte, 1, MSG_DONTWAIT);
  });
  EXPECT_GIVES(write(a, bytes.data(), bytes.size()), bytes.size());
}

HEAVY_CASE(Writing, ThreadsOnBothEndsLoseNothing) {
  constexpr int kThreads = 3;
  constexpr long kWrites = 20'000;
  const RingWatch watch;
  std::atomic<long> seen[kThreads] = {};
  std::vector<std::jthread> readers;
  std::vector<std::jthread> writers;
  for (int id = 0; id < kThreads; ++id) {
    writers.emplace_back([=] {
      const std::string record(37, static_cast<char>(id));
      for (long i = 0; i < kWrites; ++i) ASSERT_EQ(write(a, record.data(), record.size()), 37);
    });
    readers.emplace_back([&] {
      unsigned char bytes[500];
      for (ssize_t count = 0; (count = read(b, bytes, sizeof bytes)) > 0;) {
        for (ssize_t i = 0; i < count; ++i) ++seen[bytes[i] % kThreads];
      }
    });
  }
  writers.clear();
  shutdown(a, SHUT_WR);
  readers.clear();
  for (const auto& count : seen) EXPECT_EQ(count, kWrites * 37);
  EXPECT_TRUE(watch.carried(37));
}

HUGE_CASE(Writing, StreamPassesFourGibibytes) {
  constexpr size_t kPiece = 65'521;  // the pattern's period, so that each piece is the same
  constexpr uint64_t kTotal = (uint64_t{1} << 32) + (64 << 20);
  std::string sent = pattern(kPiece);
  std::string received(kPiece, 0);
  const RingWatch watch;
  for (uint64_t offset = 0; offset < kTotal; offset += kPiece) {
    memcpy(sent.data(), &offset, sizeof offset);
    ASSERT_EQ(write(a, sent.data(), kPiece), static_cast<ssize_t>(kPiece));
    ASSERT_EQ(recv(b, received.data(), kPiece, MSG_WAITALL), static_cast<ssize_t>(kPiece));
    ASSERT_TRUE(sent == received) << "at " << offset;
  }
  EXPECT_TRUE(watch.carried(uint64_t{1} << 32));
  put(a, "the end");
  EXPECT_EQ(take(b, 100), "the end");
}

}  // namespace
}  // namespace nearwire::differential
