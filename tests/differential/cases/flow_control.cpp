// How much a socket takes, when it looks writable, and what a writer may wait for.
#include <sched.h>
#include <sys/resource.h>

#include <atomic>
#include <thread>

#include "harness/epoll_calls.hpp"
#include "harness/ring_counts.hpp"
#include "harness/run.hpp"

namespace nearwire::differential {
namespace {

using namespace std::chrono_literals;

// Reads and checks `pattern` to the end of the stream, `piece` bytes at a time, and counts in `total`.
std::jthread reader_of(int socket, size_t piece, std::atomic<size_t>& total,
                       std::chrono::microseconds pause = 0us) {
  return std::jthread([=, &total] {
    std::string bytes(piece, 0);
    for (ssize_t count = 0; (count = TEMP_FAILURE_RETRY(read(socket, bytes.data(), piece))) > 0;
         total += count) {
      ASSERT_TRUE(same_bytes({bytes.data(), static_cast<size_t>(count)}, pattern(count, total)));
      if (pause > 0us) std::this_thread::sleep_for(pause);
    }
  });
}

// The same for zeros, which it does not check, so that it is fast.
std::jthread sink_of(int socket, size_t piece, std::chrono::milliseconds pause = 0ms, int flags = 0) {
  return std::jthread([=] {
    std::string bytes(piece, 0);
    while (TEMP_FAILURE_RETRY(recv(socket, bytes.data(), piece, flags)) > 0)
      std::this_thread::sleep_for(pause);
  });
}

void write_zeros(int socket, size_t total) {
  const std::string zeros(128 << 10, 0);
  for (size_t sent = 0; sent < total; sent += zeros.size()) put_at_once(socket, zeros);
}

void write_zeros_as_event_loop(int socket, size_t total) {
  const std::string zeros(100'000, 0);
  for (size_t sent = 0; sent < total && mask(socket, kOut, -1) == kOut;)
    sent += must(send(socket, zeros.data(), zeros.size(), MSG_DONTWAIT), "send");
}

long times_asleep() {
  rusage usage{};
  must(getrusage(RUSAGE_THREAD, &usage), "getrusage");
  return usage.ru_nvcsw;
}

HUGE_CASE(FlowControl, ABurstToASteadyReaderIsNeverRefused) {
  constexpr size_t kBurst = 1'800'000;
  std::atomic<size_t> taken = 0;
  {
    const std::jthread reader = reader_of(b, 16'384, taken, 1ms);
    for (size_t sent = 0; sent < kBurst; sent += 10'000)
      EXPECT_GIVES(send(a, pattern(10'000, sent).data(), 10'000, MSG_DONTWAIT), 10'000);
    shutdown(a, SHUT_WR);
  }
  EXPECT_EQ(taken, kBurst);
}

// Each wait says whether the socket is writable.
void write_whenever_writable(int a, int b, const std::function<bool()>& wait) {
  const uint64_t before = ring_bytes_written();
  const std::jthread reader = sink_of(b, 512);
  const std::string piece(8192, 0);
  int refused = 0;
  for (size_t sent = 0; sent < 24 << 20;) {
    if (!wait()) continue;
    const ssize_t count = send(a, piece.data(), piece.size(), MSG_DONTWAIT);
    count > 0 ? sent += count : ++refused;
  }
  shutdown(a, SHUT_WR);
  EXPECT_EQ(refused, 0);
  EXPECT_EQ(ring_bytes_written() > before, run.state == State::kRings);
}

HUGE_CASE(FlowControl, WritableByPollMeansThatAWriteIsTaken) {
  write_whenever_writable(a, b, [=] { return mask(a, kOut, -1) == kOut; });
}

HUGE_CASE(FlowControl, WritableByEpollMeansThatAWriteIsTaken) {
  const int epoll = watching(a, EPOLLOUT);
  write_whenever_writable(a, b, [=] { return events(epoll, -1) == EPOLLOUT; });
}

HUGE_CASE(FlowControl, AnEdgeFollowsEveryRefusal) {
  const int epoll = watching(a, EPOLLOUT | EPOLLET);
  const std::jthread reader = sink_of(b, 2048);
  const std::string piece(100'000, 0);
  for (size_t sent = 0; sent < 64 << 20;) {
    const ssize_t count = send(a, piece.data(), piece.size(), MSG_DONTWAIT);
    sent += std::max<ssize_t>(count, 0);
    if (count < std::ssize(piece) && events(epoll, 10'000) != EPOLLOUT)
      ADD_FAILURE() << "no edge came", sent = SIZE_MAX;
  }
  shutdown(a, SHUT_WR);
}

// A few sleeps are the kernel's own, for a page or a lock.
HUGE_CASE(FlowControl, ANonBlockingWriteNeverSleeps) {
  const std::string piece(16'384, 0);
  const long before = times_asleep();
  int writes = 0;
  while (send(a, piece.data(), piece.size(), MSG_DONTWAIT) > 0) ++writes;
  EXPECT_GT(writes, 100);
  EXPECT_LE(times_asleep() - before, 5);
}

void carry_bulk(int a, int b) {
  const std::jthread reader([=] {
    std::string bytes(32 << 20, 0);
    EXPECT_EQ(recv(b, bytes.data(), bytes.size(), MSG_WAITALL), std::ssize(bytes));
  });
  write_zeros(a, 32 << 20);
}

HUGE_CASE(FlowControl, AReaderThatStopsAfterBulkLeavesTcpsRoomAtOnce) {
  carry_bulk(a, b);
  const size_t written = fill(a);
  EXPECT_GT(written, 2'000'000U);
  EXPECT_TAKES(b, pattern(written));
}

HUGE_CASE(FlowControl, AReaderThatStopsAfterBulkLeavesTcpsRoom) {
  carry_bulk(a, b);
  constexpr size_t kRoom = 2'100'000;
  for (size_t sent = 0; sent < kRoom;) {
    ASSERT_EQ(mask(a, kOut, 5000), kOut) << "after " << sent << " bytes";
    const std::string piece = pattern(std::min<size_t>(kRoom - sent, 64 << 10), sent);
    sent += must(send(a, piece.data(), piece.size(), MSG_DONTWAIT), "send");
  }
  EXPECT_TAKES(b, pattern(kRoom));
}

// The reader is the slower, so the stream spills. Once the reader has caught up, a write must take the ring.
void expect_return_to_ring(int socket, void (*write)(int, size_t), size_t stretch) {
  write(socket, stretch);
  const auto takes_ring = [&] {
    usleep(100'000);
    const uint64_t before = ring_bytes_written();
    put_at_once(socket, std::string(4096, 0));
    return ring_bytes_written() - before == 4096;
  };
  EXPECT_EQ(run.state == State::kRings ? eventually(takes_ring) : takes_ring(), run.state == State::kRings);
  shutdown(socket, SHUT_WR);
}

HUGE_CASE(FlowControl, ABulkStreamComesBackToItsRing) {
  const std::jthread reader = sink_of(b, 4096);
  expect_return_to_ring(a, write_zeros, 32 << 20);
}

// It reads 16 MB/s at most.
HUGE_CASE(FlowControl, ABulkStreamComesBackForASlowReader) {
  const std::jthread reader = sink_of(b, 128 << 10, 8ms);
  expect_return_to_ring(a, write_zeros_as_event_loop, 8 << 20);
}

// As one does that shares its core with others.
HUGE_CASE(FlowControl, ABulkStreamComesBackForAReaderThatStalls) {
  const std::jthread reader = sink_of(b, 2 << 20, 40ms, MSG_WAITALL);
  expect_return_to_ring(a, write_zeros, 16 << 20);
}

// The two share a core, and nothing preempts them. So the reader runs only if the writer gives way.
CASE(FlowControl, AWriterGivesWayToItsReaderBeforeItSpills) {
  constexpr size_t kRing = 16'384;
  set_option(a, TCP_NOTSENT_LOWAT, kRing, IPPROTO_TCP);
  std::jthread([&] {
    cpu_set_t one;
    CPU_ZERO(&one);
    CPU_SET(sched_getcpu(), &one);
    must(sched_setaffinity(0, sizeof one, &one), "sched_setaffinity");
    const sched_param lowest{1};
    must(sched_setscheduler(0, SCHED_FIFO, &lowest), "sched_setscheduler");
    const std::jthread reader = sink_of(b, 65'536);
    const auto stays_on_ring = [&] {
      usleep(20'000);
      const uint64_t before = ring_bytes_written();
      put_at_once(a, std::string(2 * kRing, 0));
      return ring_bytes_written() - before == 2 * kRing;
    };
    EXPECT_TRUE(eventually([&] { return stays_on_ring() || run.state != State::kRings; }));
    shutdown(a, SHUT_WR);
  }).join();
}

// The kernel doubles each size. Half as much again allows for its rounding to whole packets.
CASE(FlowControl, SizedBuffersBoundWhatIsTaken) {
  set_option(a, SO_SNDBUF, 65'536);
  set_option(b, SO_RCVBUF, 65'536);
  const size_t written = fill(a);
  EXPECT_LT(written, 2 * 2 * 65'536 * 3 / 2);
  EXPECT_TAKES(b, pattern(written));
}

CASE(FlowControl, TheLimitOnUnsentBytesBoundsWhatIsTaken) {
  set_option(a, TCP_NOTSENT_LOWAT, 16'384, IPPROTO_TCP);
  set_option(b, SO_RCVBUF, 65'536);
  const size_t written = fill(a);
  EXPECT_LT(written, (2 * 65'536 + 16'384 + 65'536) * 3 / 2);
  EXPECT_TAKES(b, pattern(written));
}

// The reader's shutdown seals the ring, at times between a record's leaving the pipe and its commit.
HUGE_CASE(FlowControl, ANonBlockingSpliceReturnsWhenItsRingIsSealed) {
  for (int round = 0; round < 100; ++round) {
    const Pair pair = new_pair();
    int pipe_ends[2];
    must(pipe(pipe_ends), "pipe");
    set_option(pair.a, SO_SNDBUF, 4096);
    set_option(pair.b, SO_RCVBUF, 2048);
    set_nonblocking(pair.a);
    must(write(pipe_ends[1], pattern(60'000).data(), 60'000), "write");
    std::atomic<bool> has_begun = false;
    const std::jthread sealer([&] {
      has_begun = true;
      shutdown(pair.b, SHUT_RD);
    });
    while (!has_begun) std::this_thread::yield();
    const int moved =
        must(splice(pipe_ends[0], nullptr, pair.a, nullptr, 60'000, SPLICE_F_NONBLOCK), "splice");
    EXPECT_EQ(ioctl_value(pipe_ends[0], FIONREAD), 60'000 - moved);
    for (const int descriptor : {pair.a, pipe_ends[0], pipe_ends[1]}) close(descriptor);
  }
}

}  // namespace
}  // namespace nearwire::differential
