// Connections for cases, and the writes that bring them into the run's state.
#include <sys/stat.h>

#include <algorithm>
#include <cstring>

#include "harness/ring_counts.hpp"
#include "harness/run.hpp"

namespace nearwire::differential {
namespace {

constexpr size_t kPieceBytes = 64 << 10;

bool has_rings() {
  return run.state != State::kKernel && run.state != State::kTcp;
}

void write_on_ring(int socket, std::string_view text) {
  const uint64_t before = ring_bytes_written();
  put_at_once(socket, text);
  EXPECT_EQ(ring_bytes_written() - before, text.size()) << "bytes on the ring";
}

void put_across_seal(int socket, std::string_view text) {
  const size_t half = (text.size() + 1) / 2;
  write_on_ring(socket, text.substr(0, half));
  migrate();
  put_at_once(socket, text.substr(half));
}

void put_behind_spill(int socket, int reader, std::string_view text) {
  const uint64_t before = ring_bytes_written();
  size_t filler = 0;
  while (ring_bytes_written() - before == filler) {
    put_at_once(socket, pattern(kPieceBytes, filler));
    filler += kPieceBytes;
  }
  EXPECT_GT(ring_bytes_written(), before) << "the filler began on the ring";
  put_at_once(socket, text);
  for (size_t taken = 0; taken < filler;) {
    std::string piece(filler - taken, 0);
    ASSERT_TRUE(eventually([&] { return ioctl_value(reader, FIONREAD) > 0; }));
    piece.resize(must(recv(reader, piece.data(), piece.size(), MSG_DONTWAIT), "reading the filler"));
    ASSERT_TRUE(same_bytes(piece, pattern(piece.size(), taken)));
    taken += piece.size();
  }
  EXPECT_TRUE(eventually([&] { return ioctl_value(reader, FIONREAD) == static_cast<int>(text.size()); }));
}

size_t fill_from(size_t total, int socket) {
  // Acknowledgements that are still on their way make room, so one refusal does not mean that it is full.
  do {
    for (ssize_t count = 0; count >= 0;) {
      total += count;
      count = send(socket, pattern(kPieceBytes, total).data(), kPieceBytes, MSG_DONTWAIT);
    }
    EXPECT_EQ(errno, EAGAIN);
  } while (mask(socket, kOut, 50) == kOut);
  return total;
}

// True if the byte went by ring.
bool send_one_byte(int from, int to) {
  const uint64_t before = ring_bytes_written();
  char byte = 'w';
  must(write(from, &byte, 1), "warming write");
  mask(to, kIn, -1);
  must(read(to, &byte, 1), "warming read");
  EXPECT_EQ(byte, 'w');
  return ring_bytes_written() > before;
}

void repeat_until_on_rings(const std::function<bool()>& exchange) {
  for (int i = 0; i < 8; ++i) exchange();
  if (has_rings()) {
    EXPECT_TRUE(eventually(exchange)) << "the connection did not move to rings";
  } else {
    EXPECT_EQ(ring_bytes_written(), 0U);
  }
}

}  // namespace

RingWatch::RingWatch() : before_(ring_bytes_written()) {
  run.state_reached = true;
}

testing::AssertionResult RingWatch::carried(uint64_t count) const {
  const uint64_t on_rings = ring_bytes_written() - before_;
  if (run.state != State::kRings || on_rings >= count) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "rings carried " << on_rings << " bytes of " << count;
}

testing::AssertionResult same_bytes(std::string_view got, std::string_view wanted) {
  if (got == wanted) return testing::AssertionSuccess();
  const size_t at = std::ranges::mismatch(got, wanted).in1 - got.begin();
  return testing::AssertionFailure() << "got " << got.size() << " bytes for " << wanted.size() << "; from "
                                     << at << ": \"" << got.substr(at, 24) << "\" for \""
                                     << wanted.substr(at, 24) << '"';
}

testing::AssertionResult takes(int socket, std::string_view wanted) {
  return same_bytes(take(socket, wanted.size(), MSG_WAITALL), wanted);
}

void put_at_once(int socket, std::string_view text) {
  EXPECT_EQ(outcome_of(write(socket, text.data(), text.size())), Outcome{static_cast<long>(text.size())});
}

void put(int socket, std::string_view text) {
  step();
  if (run.state_reached.exchange(true)) return put_at_once(socket, text);
  switch (run.state) {
    case State::kRings:
      return write_on_ring(socket, text);
    case State::kSealed:
      return put_across_seal(socket, text);
    case State::kSpilled:
      return put_behind_spill(socket, socket == run.pair.a ? run.pair.b : run.pair.a, text);
    default:
      return put_at_once(socket, text);
  }
}

std::string take(int socket, size_t size, int flags) {
  step();
  std::string bytes(size, 0);
  const ssize_t count = recv(socket, bytes.data(), size, flags);
  if (count < 0) return std::string("<") + strerrorname_np(errno) + ">";
  bytes.resize(count);
  return bytes;
}

std::string take_rest(int socket, Outcome* end) {
  step();
  std::string bytes;
  std::string piece(kPieceBytes, 0);
  while ((*end = outcome_of(read(socket, piece.data(), piece.size()))).value > 0) {
    bytes.append(piece, 0, end->value);
  }
  return bytes;
}

size_t fill(int socket) {
  step();
  run.state_reached = true;
  return fill_from(0, socket);
}

size_t fill_to_the_brim(int socket) {
  size_t total = fill(socket);
  for (size_t before = 0; total != before;) total = fill_from(before = total, socket);
  return total;
}

void warm_up(int one, int other) {
  repeat_until_on_rings([&] {
    const bool there = send_one_byte(one, other);
    return send_one_byte(other, one) && there;
  });
}

void warm_up_with_echo(int socket) {
  repeat_until_on_rings([&] { return send_one_byte(socket, socket); });
}

void expect_both_ways(int one, int other) {
  for (int i = 0; i < 8; ++i) {
    EXPECT_FALSE(send_one_byte(one, other));
    EXPECT_FALSE(send_one_byte(other, one));
  }
}

// The tag is that of protocol/wire/positions.hpp, whose kernel headers clash with libc's.
void expect_rings_unless_rebuilt(int one, int other) {
  const auto was_rebuilt = [](int socket) {
    struct stat inode {};
    must(fstat(socket, &inode), "fstat");
    return static_cast<ino_t>(inode.st_mtim.tv_nsec) == 1 + inode.st_ino % 999'999'999;
  };
  was_rebuilt(one) || was_rebuilt(other) ? expect_both_ways(one, other) : warm_up(one, other);
}

void keep_busy(int a, int b) {
  for (int i = 0; i < 200; ++i) {
    put_at_once(a, "x");
    must(TEMP_FAILURE_RETRY(read(b, scratch, 1)), "read");
    put_at_once(b, "x");
    must(TEMP_FAILURE_RETRY(read(a, scratch, 1)), "read");
    usleep(500);
  }
}

int new_socket(int flags) {
  const int made = must(socket(run.family, SOCK_STREAM | flags, 0), "socket");
  set_option(made, TCP_NODELAY, 1, IPPROTO_TCP);
  return made;
}

int new_listener() {
  const int listener = new_socket();
  const sockaddr_in v4{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
  const sockaddr_in6 v6{AF_INET6, 0, 0, IN6ADDR_LOOPBACK_INIT, 0};
  must(run.family == AF_INET ? bind(listener, reinterpret_cast<const sockaddr*>(&v4), sizeof v4)
                             : bind(listener, reinterpret_cast<const sockaddr*>(&v6), sizeof v6),
       "bind");
  must(listen(listener, 16), "listen");
  return listener;
}

int connect_to(int socket, int listener) {
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  must(getsockname(listener, reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  return connect(socket, reinterpret_cast<sockaddr*>(&address), size);
}

Pair unix_pair() {
  int ends[2];
  must(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), "socketpair");
  return {ends[0], ends[1]};
}

Pair new_pair() {
  const int listener = new_listener();
  Pair pair{new_socket(), -1};
  must(connect_to(pair.a, listener), "connect");
  pair.b = must(accept(listener, nullptr, nullptr), "accept");
  close(listener);
  warm_up(pair.a, pair.b);
  return pair;
}

}  // namespace nearwire::differential
