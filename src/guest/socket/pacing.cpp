#include "guest/socket/pacing.hpp"

#include <algorithm>
#include <bit>

namespace nearwire::guest {
namespace {

// What a stream has written lately is a level that drains at kDrainPerMicrosecond. It is bulk above
// kBulkBytes, which is more than TCP takes by default with nobody reading.
constexpr uint32_t kBulkBytes = 4608 << 10;
constexpr int64_t kDrainPerMicrosecond = 32;

// A reader has stalled if it takes less than kLeastProgress within a hold's patience. The long one is for a
// writer that would be waiting on TCP too: a saturated stream, or a blocking write with more left than TCP's
// buffers hold.
constexpr uint32_t kLeastProgress = 256 << 10;
constexpr uint32_t kShortPatience = 20 * kMillisecond;
constexpr uint32_t kLongPatience = 200 * kMillisecond;
// The bytes that go by TCP after the first hold that fails.
constexpr uint32_t kFirstPause = 256 << 10;
constexpr uint8_t kMostFailures = 7;

// Rises whenever the reader reads, from the ring or from TCP.
uint32_t readers_progress(const channel::Ring& ring) {
  return (ring.consumed.load() + ring.tcp_taken.load()) & channel::kPositionMask;
}

bool reader_has_moved(const Socket& socket) {
  return readers_progress(socket.out.ring.ring()) != socket.pacing.reader_was_at;
}

void wait_for_reader_to_move(Socket& socket) {
  socket.pacing.reader_was_at = readers_progress(socket.out.ring.ring());
}

// Brings the level up to date. `still_to_write` is what a blocking call has left.
bool is_bulk(Socket& socket, size_t still_to_write) {
  Pacing& pacing = socket.pacing;
  const int64_t now = rough_now();
  const uint32_t written = socket.out.tcp.bytes + static_cast<uint32_t>(socket.out.ring_bytes);
  const int64_t added = written - std::exchange(pacing.measured_bytes, written);
  const int64_t drained =
      (now - std::exchange(pacing.measured_at, now)) * kDrainPerMicrosecond / kMicrosecond;
  pacing.level = std::clamp<int64_t>(pacing.level + added - drained, 0, 2 * kBulkBytes);
  if (pacing.level == 0) pacing.is_saturated = false;
  return pacing.level + still_to_write > kBulkBytes;
}

// The level does not drain for the time from the last measure until then.
void excuse_time(Pacing& pacing, int64_t until) {
  pacing.measured_at = std::max(pacing.measured_at, std::min(rough_now(), until));
}

// The last write filled the kernel's buffers, and the writer is back before its reader has emptied them.
void note_wait_for_kernel(Socket& socket) {
  excuse_time(socket.pacing, Deadline::kNever);
  if (!reader_has_moved(socket)) return;
  socket.pacing.is_saturated = true;
  socket.pacing.failures = 0;
}

// A writer that lets its ring run empty after a hold was not waiting for the room.
void note_successful_hold(Socket& socket, int64_t until) {
  Pacing& pacing = socket.pacing;
  const channel::Writer& ring = socket.out.ring;
  const bool ran_empty = ring.unread() == 0 || rough_time_of(ring.ring().stamp.load()) > pacing.measured_at;
  if (pacing.ring_was_shut || !ran_empty) excuse_time(pacing, until);
  if (static_cast<uint32_t>(socket.out.ring_bytes) - pacing.ring_was_at > kRingBytes) pacing.failures = 0;
}

void note_failed_hold(Socket& socket, int64_t until) {
  Pacing& pacing = socket.pacing;
  excuse_time(pacing, until);
  pacing.is_saturated = false;
  pacing.failures = std::min<uint8_t>(pacing.failures + 1, kMostFailures);
  pacing.tcp_was_at = socket.out.tcp.bytes;
  wait_for_reader_to_move(socket);
}

bool is_pausing(const Socket& socket) {
  const Pacing& pacing = socket.pacing;
  return pacing.failures > 0 && socket.out.tcp.bytes - pacing.tcp_was_at < kFirstPause
                                                                               << (pacing.failures - 1);
}

}  // namespace

// Direct calls are not counted, so their bytes show only here. They are taken to be spread over the time
// since the last measure.
void note_recount(Socket& socket, uint32_t rise) {
  if (static_cast<int32_t>(rise) < 0) socket.pacing.measured_bytes += rise;
  socket.pacing.hold.until.store_release(0);
  socket.pacing.failures = 0;
  wait_for_reader_to_move(socket);
}

// Of threads that find the time up together, the first decides.
bool hold_goes_on(Hold& hold, const channel::Ring& outgoing) {
  const channel::Tail tail{outgoing.tail.load()};
  if (!tail.writer_waits() || tail.sealed()) return false;
  const int64_t now = rough_now();
  int64_t until = hold.until.load();
  if (until <= 0 || now < until) return until > 0;
  const uint32_t progress = readers_progress(outgoing);
  const bool keeps_up = channel::distance(hold.reader_was_at.load(), progress) >= kLeastProgress;
  if (!hold.until.compare_exchange(until, keeps_up ? now + hold.patience.load() : -until)) return until > 0;
  hold.reader_was_at.store_release(progress);
  return keeps_up;
}

bool review_hold(Socket& socket) {
  Pacing& pacing = socket.pacing;
  if (std::exchange(pacing.kernel_was_full, false) && unread_on_tcp(socket) > 0) note_wait_for_kernel(socket);
  if (stall_at(socket) == 0) return false;
  if (is_throttled(socket)) return true;
  const int64_t until = pacing.hold.until.exchange(0);
  until > 0 ? note_successful_hold(socket, until) : note_failed_hold(socket, -until);
  return false;
}

bool begin_hold(Socket& socket, size_t still_to_write) {
  Pacing& pacing = socket.pacing;
  channel::Writer& ring = socket.out.ring;
  if (!is_bulk(socket, still_to_write) || is_pausing(socket) || !reader_has_moved(socket) ||
      channel::Tail{ring.ring().tail.load()}.sealed()) {
    return false;
  }
  const bool is_open = ring.open(socket.out.tcp.bytes);
  const uint32_t unread = ring.unread();
  // With little unread, other connections have the pool's chunks, and nobody will say when they are
  // free. With nothing on TCP, the reader is waiting in the kernel, and only bytes there can wake it.
  if (is_open ? unread < std::min(channel::kMaxRecordBytes, socket.out.limit / 2)
              : unread_on_tcp(socket) == 0)
    return false;
  const uint32_t below = is_open ? std::bit_floor(std::min(unread, socket.out.limit) * 3 / 4) : 2;
  const uint32_t progress = readers_progress(ring.ring());
  if (!ring.await_room(below, socket.out.tcp.bytes)) return false;
  const uint32_t patience =
      pacing.is_saturated || still_to_write > kBulkBytes ? kLongPatience : kShortPatience;
  pacing.ring_was_shut = !is_open;
  pacing.hold.reader_was_at.store_release(progress);
  pacing.hold.patience.store_release(patience);
  pacing.hold.until.store(rough_now() + patience);
  return true;
}

void begin_spill(Socket& socket, size_t still_to_write) {
  // So a program that fills a socket with nobody reading is never held.
  if (!is_bulk(socket, still_to_write) && unread_on_tcp(socket) == 0) wait_for_reader_to_move(socket);
  socket.pacing.ring_was_at = static_cast<uint32_t>(socket.out.ring_bytes);
}

void end_spill(Socket& socket) {
  excuse_time(socket.pacing, Deadline::kNever);
  socket.pacing.kernel_was_full =
      unread_on_tcp(socket) > socket.out.limit && poll_now(socket.descriptor, POLLOUT) == 0;
}

}  // namespace nearwire::guest
