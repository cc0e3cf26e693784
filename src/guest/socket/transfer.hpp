// The program's side of one call that moves bytes: its buffers, or a file or a pipe.
#pragma once

#include <sys/uio.h>

#include <span>

#include "guest/socket/joining.hpp"

namespace nearwire::guest {

class Transfer {
 public:
  // The kernel moves no more in one call.
  static constexpr size_t kMostBytes = 0x7ffff000;
  static constexpr size_t kMostRecords = 8;

  struct KernelStep {
    Call call;
    size_t span;  // the most that it can move; 0 if it would have to sleep
  };

  // Moves up to `count` bytes between the ring and position `done`. Returns how many, or -errno. The caller
  // advances `done`, if they count.
  virtual long move(unsigned char* ring_bytes, size_t count) = 0;
  // The same for a ring, in the turn that the caller has.
  virtual long move_in(TurnLock& /*turn*/, unsigned char* ring_bytes, size_t count) {
    return move(ring_bytes, count);
  }
  // Fills records in order, of which there are at most `records_at_once`.
  virtual long fill(TurnLock& turn, std::span<const iovec> records) {
    return move_in(turn, static_cast<unsigned char*>(records[0].iov_base), records[0].iov_len);
  }

  // Takes the first bytes of a send from their source, for a peer that has closed. Returns how many, or
  // -errno.
  virtual long discard() { return static_cast<long>(size); }

  // A call that goes on from `done` through the kernel's socket, for at most `limit` bytes. It is the
  // program's own wherever that will do. With MSG_DONTWAIT among `more_flags` it does not sleep.
  virtual KernelStep kernel_step(int descriptor, size_t limit, int more_flags) = 0;

  // The kernel has just moved `count` bytes, up to position `end`.
  void note_last_bytes(channel::LastBytes& last, size_t end, size_t count) {
    unsigned char room[channel::LastBytes::kMost];
    const std::span bytes(room, std::min(count, sizeof room));
    if (look_up(end - bytes.size(), bytes)) return last.add(bytes);
    last = {};
  }

  // Copies bytes that the call has moved, in the socket's turn. False if they are not to be had.
  virtual bool show(size_t position, std::span<unsigned char> to) { return look_up(position, to); }

  [[nodiscard]] size_t left() const { return size - done; }

  // Once the program can know that its call has begun, another thread may rightly close the descriptor and
  // open another file. Only a turn keeps the number from that file, and no step sleeps within a turn.
  [[nodiscard]] bool must_step_in_turn() const {
    return *channel::single_threaded == 0 && (done > 0 || is_under_way);
  }

  int descriptor = -1;  // the socket, as the program named it
  int flags = 0;        // MSG_*
  size_t size = 0;
  size_t done = 0;
  size_t records_at_once = 1;  // up to kMostRecords
  bool kernel_only = false;    // the call has something that only the kernel can honour, or is a splice
  bool is_under_way = false;   // the program's call has waited, or has moved an earlier message
  bool has_control_messages = false;  // of a send
  bool lets_others_in = false;        // between its steps
  bool goes_in_pieces = false;        // the kernel would make a send of each 64 KiB, as for sendfile
  bool reads_file = false;            // whose file system may fail with any error, a connection's too

 protected:
  // Copies the program's bytes at that position. False if they are not in its memory.
  virtual bool look_up(size_t /*position*/, std::span<unsigned char> /*to*/) { return false; }

  // How much of `count` to copy to the ring from `source`, an address or a file offset. On AMD processors
  // `rep movsb` runs at under half speed if its target is 1 to 63 bytes further into a page than its source,
  // as a record's bytes are for a page-aligned buffer. A write of several records gets out of step with a
  // short one.
  [[nodiscard]] size_t in_fast_phase(const unsigned char* ring_bytes, uintptr_t source, size_t count) const {
    constexpr size_t kShortRecord = 256;
    const uintptr_t ahead = (reinterpret_cast<uintptr_t>(ring_bytes) - source) % 4096;
    return size > channel::kMaxRecordBytes && count > 4096 && ahead > 0 && ahead < 64 ? kShortRecord : count;
  }

  Transfer() = default;
  Transfer(const Transfer&) = default;
  Transfer& operator=(const Transfer&) = default;
  ~Transfer() = default;
};

// The flags of a send that mean nothing to a ring, or that it honours.
inline constexpr int kRingSendFlags =
    MSG_DONTWAIT | MSG_NOSIGNAL | MSG_MORE | MSG_EOR | MSG_DONTROUTE | MSG_CONFIRM;

// Before a record is committed behind `unread` bytes, with the sending turn. `now` is from `ticks_now`.
inline void stamp_write(Socket& socket, uint32_t unread, uint64_t now) {
  if (unread == 0) return socket.out.ring.ring().stamp.store_release(to_counter(now));
  socket.written_at = rough_time_of(now);
}

// Whether a kernel call has taken the error that ended the connection. The kernel gives that only once, and
// keeps it for the next call if this one has moved bytes. Its number proves nothing: a timeout has that of
// the last routing or ICMP error.
inline bool has_taken_fatal_error(int descriptor, long result) {
  if (result == -ECONNRESET || result == -ETIMEDOUT || result == -ECONNABORTED) return true;
  const bool is_about_call = result >= 0 || result <= kRestart || result == -EAGAIN || result == -EINTR ||
                             result == -EFAULT || result == -EPIPE || result == -ENOTCONN;
  return !is_about_call && tcp_state(descriptor) == TcpState::kClosed;
}

// Waits for the kernel's socket, and may return early. False once the deadline has passed. The kernel looks
// the number up again when it wakes, and would sleep on if another thread had closed it and opened another
// file. It sleeps no longer than `longest`.
inline bool await_kernel(int descriptor, short events, Deadline& deadline,
                         int64_t longest = Deadline::kNever) {
  const int64_t whole = deadline.remaining();
  const int64_t timeout = std::min({whole, longest, *channel::single_threaded != 0 ? whole : kSecond});
  return sleep_in_kernel(descriptor, events, timeout) || timeout < whole;
}

// Each returns what the system call would, or kRestart. With no lock held.
long receive(Socket& socket, Transfer& transfer);
long send(Socket& socket, Transfer& transfer);

// What FIONREAD is to give.
size_t unread_bytes(Socket& socket);

}  // namespace nearwire::guest
