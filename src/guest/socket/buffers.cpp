#include "guest/socket/buffers.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include <algorithm>
#include <span>

#include "guest/socket/offers.hpp"
#include "guest/socket/tap.hpp"
#include "guest/sys/signals.hpp"
#include "guest/sys/standard_numbers.hpp"

namespace nearwire::guest {
namespace {

constexpr size_t kMostSegments = 1024;
constexpr int kNoSignal = 0x100;  // RWF_NOSIGNAL, since Linux 6.18

// Whether this kernel lets preadv2 and pwritev2 have these flags on a socket. It checks them before it looks
// at the connection, so an unconnected socket tells.
bool kernel_takes(int flags) {
  static Atomic<int> known_good;
  if (flags == 0 || flags == known_good.load()) return true;
  const long probe = open_own(SYS_socket, AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (probe < 0) return true;
  char byte = 0;
  const iovec buffer{&byte, 1};
  const bool taken = sys(SYS_preadv2, probe, &buffer, 1, -1, 0, flags) == -ENOTCONN;
  sys(SYS_close, probe);
  if (taken) known_good.store(flags);
  return taken;
}

class Buffers final : public Transfer {
 public:
  Buffers(const Call& call, bool receiving) : call_(call), receiving_(receiving) {
    descriptor = static_cast<int>(call.arg[0]);
  }
  ~Buffers() {
    if (many_ != nullptr) sys(SYS_munmap, many_, kMostSegments * sizeof(iovec));
  }
  Buffers(const Buffers&) = delete;
  Buffers& operator=(const Buffers&) = delete;

  // False if the kernel will refuse the call, or return at once, without moving a byte.
  bool parse() {
    switch (call_.number) {
      case SYS_recvfrom:
      case SYS_sendto:
        flags = static_cast<int>(call_.arg[3]);
        kernel_only = !receiving_ && call_.arg[4] != 0;
        return use_buffer();
      case SYS_read:
      case SYS_write:
        return use_buffer() && (size > 0 || !receiving_);
      case SYS_recvmsg:
      case SYS_sendmsg:
        flags = static_cast<int>(call_.arg[2]);
        if (!copy(&message_, pointer<void>(call_.arg[1]), sizeof message_)) return false;
        has_control_messages = !receiving_ && message_.msg_controllen != 0;
        kernel_only = has_control_messages || (!receiving_ && message_.msg_namelen != 0);
        return use_segments(message_.msg_iov, message_.msg_iovlen);
      case SYS_preadv2:
      case SYS_pwritev2:
        if (call_.arg[3] != -1 || !kernel_takes(static_cast<int>(call_.arg[5]))) return false;
        flags = ((call_.arg[5] & RWF_NOWAIT) != 0 ? MSG_DONTWAIT : 0) |
                ((call_.arg[5] & kNoSignal) != 0 ? MSG_NOSIGNAL : 0);
        [[fallthrough]];
      default:
        return use_segments(pointer<iovec>(call_.arg[1]), static_cast<uint32_t>(call_.arg[2])) && size > 0;
    }
  }

  long move(unsigned char* ring_bytes, size_t count) override {
    made_own_call_ = false;
    if (receiving_ && (flags & MSG_TRUNC) != 0) return static_cast<long>(count);
    if (!receiving_) count = in_fast_phase(ring_bytes, word(seek(done).iov_base), count);
    if (!receiving_ && done == 0 && count < size && !is_start_readable()) return -EFAULT;
    for (size_t moved = 0; moved < count;) {
      const iovec rest = seek(done + moved);
      const size_t piece = std::min(rest.iov_len, count - moved);
      if (!(receiving_ ? copy(rest.iov_base, ring_bytes + moved, piece)
                       : copy(ring_bytes + moved, rest.iov_base, piece))) {
        return -EFAULT;
      }
      moved += piece;
    }
    return static_cast<long>(count);
  }

  long move_in(TurnLock& turn, unsigned char* ring_bytes, size_t count) override {
    return turn.without_descriptors([&] { return move(ring_bytes, count); });
  }

  KernelStep kernel_step(int through, size_t limit, int more_flags) override {
    const int flags_at = place_of_flags();
    made_own_call_ = done == 0 && limit >= size && (more_flags == 0 || flags_at != 0);
    if (made_own_call_) {
      Call own = call_;
      own.arg[0] = through;
      if (more_flags != 0) own.arg[flags_at] |= more_flags;
      return {own, size};
    }
    // The kernel counts a zero-copy send, or makes a connection, once for each of the program's calls.
    const int all_flags = (flags | more_flags) & ~(done > 0 ? MSG_ZEROCOPY | MSG_FASTOPEN : 0);
    const size_t wanted = std::min(left(), limit);
    const std::span<iovec> room = room_for_segments(wanted);
    size_t count = 0;
    size_t span = 0;
    while (span < wanted && count < room.size()) {
      const iovec rest = seek(done + span);
      room[count] = {rest.iov_base, std::min(rest.iov_len, wanted - span)};
      span += room[count++].iov_len;
    }
    rest_ = {nullptr, 0, room.data(), count, nullptr, 0, 0};
    if (has_control_messages && (span == 0 || span == left())) {
      rest_.msg_control = message_.msg_control;
      rest_.msg_controllen = message_.msg_controllen;
    }
    return {call_of(receiving_ ? SYS_recvmsg : SYS_sendmsg, through, &rest_, all_flags), span};
  }

  // Fills in what the kernel would have, beside the bytes.
  bool describe(Socket& socket) {
    if (made_own_call_) return true;
    const socklen_t no_address = 0;
    if (call_.number == SYS_recvfrom && call_.arg[4] != 0) {
      return copy(pointer<void>(call_.arg[5]), &no_address, sizeof no_address);
    }
    if (call_.number != SYS_recvmsg) return true;
    if (message_.msg_name != nullptr) message_.msg_namelen = no_address;
    message_.msg_flags = flags & MSG_CMSG_CLOEXEC;
    message_.msg_controllen = socket.options.reports_queue ? report_queue(socket) : 0;
    return copy(pointer<void>(call_.arg[1]), &message_,
                offsetof(msghdr, msg_flags) + sizeof message_.msg_flags);
  }

 private:
  bool look_up(size_t position, std::span<unsigned char> to) override {
    if ((flags & MSG_TRUNC) != 0 || position + to.size() > size) return false;
    // Once the peer has the bytes, another thread may rightly free the list of segments.
    for (size_t index = 0; index < segment_count_ && !to.empty(); ++index) {
      iovec segment{};
      if (!copy(&segment, segments_ + index, sizeof segment)) return false;
      const size_t skipped = std::min(position, segment.iov_len);
      const size_t piece = std::min(segment.iov_len - skipped, to.size());
      if (piece != 0 && !copy(to.data(), static_cast<char*>(segment.iov_base) + skipped, piece)) return false;
      position -= skipped;
      to = to.subspan(piece);
    }
    return to.empty();
  }

  bool use_buffer() {
    only_ = {pointer<void>(call_.arg[1]), static_cast<size_t>(call_.arg[2])};
    size = std::min(only_.iov_len, kMostBytes);
    return call_.arg[2] >= 0 || call_.number == SYS_recvfrom || call_.number == SYS_sendto;
  }

  bool use_segments(const iovec* segments, size_t count) {
    if (count > kMostSegments) return false;
    for (size_t index = 0; index < count; ++index) {
      iovec segment{};
      if (!copy(&segment, segments + index, sizeof segment) || static_cast<long>(segment.iov_len) < 0)
        return false;
      size = std::min(size + segment.iov_len, kMostBytes);
    }
    segments_ = segments;
    segment_count_ = count;
    return true;
  }

  // Which argument has the flags, or 0.
  [[nodiscard]] int place_of_flags() const {
    if (call_.number == SYS_sendmsg || call_.number == SYS_recvmsg) return 2;
    return call_.number == SYS_sendto || call_.number == SYS_recvfrom ? 3 : 0;
  }

  // What is left of the segment that holds `position`, which is under `size`.
  iovec seek(size_t position) {
    if (position < segment_start_) segment_ = segment_start_ = 0;
    while (position - segment_start_ >= segments_[segment_].iov_len)
      segment_start_ += segments_[segment_++].iov_len;
    const size_t offset = position - segment_start_;
    return {static_cast<char*>(segments_[segment_].iov_base) + offset, segments_[segment_].iov_len - offset};
  }

  // For a list of the segments that hold the next `wanted` bytes. With no memory it takes only the first few.
  std::span<iovec> room_for_segments(size_t wanted) {
    if (wanted == 0 || segment_count_ <= std::size(few_) || seek(done).iov_len >= wanted) return few_;
    if (many_ == nullptr) many_ = static_cast<iovec*>(map_private(kMostSegments * sizeof(iovec)));
    return many_ != nullptr ? std::span(many_, kMostSegments) : few_;
  }

  // The kernel copies about a record's worth at a time, and sends nothing if its first copy fails.
  bool is_start_readable() {
    constexpr size_t kPage = 4096;
    for (size_t position = 0; position < std::min<size_t>(size, channel::kMaxRecordBytes);) {
      const iovec rest = seek(position);
      if (char byte = 0; !copy(&byte, rest.iov_base, 1)) return false;
      position += std::min(rest.iov_len, kPage - word(rest.iov_base) % kPage);
    }
    return true;
  }

  // TCP_INQ. Returns the length of the control message.
  size_t report_queue(Socket& socket) {
    alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))] = {};
    if (message_.msg_controllen < CMSG_LEN(sizeof(int))) return message_.msg_flags |= MSG_CTRUNC, 0;
    int queued = static_cast<int>(unread_bytes(socket));
    // After the end of the stream the kernel says 1, so that the program reads on.
    if (queued == 0 && poll_now(socket.descriptor, POLLRDHUP) != 0) queued = 1;
    const cmsghdr header{CMSG_LEN(sizeof queued), IPPROTO_TCP, TCP_CM_INQ};
    __builtin_memcpy(control, &header, sizeof header);
    __builtin_memcpy(control + CMSG_LEN(0), &queued, sizeof queued);
    const size_t length = std::min(sizeof control, message_.msg_controllen);
    return copy(message_.msg_control, control, length) ? length : 0;
  }

  Call call_;
  const bool receiving_;
  bool made_own_call_ = false;  // as its last step
  iovec only_;
  const iovec* segments_ = &only_;
  size_t segment_count_ = 1;
  size_t segment_ = 0;  // where `seek` last was, and the position at which that segment starts
  size_t segment_start_ = 0;
  msghdr message_;  // the program's
  msghdr rest_;     // for a kernel call that goes on from the middle
  iovec few_[32];   // its segments
  iovec* many_ = nullptr;
};

// Calls `one` for each message until it returns false. As in the kernel, an error counts only for the first.
template <typename One>
long for_each_message(Socket& socket, const Call& call, One&& one) {
  auto* messages = pointer<mmsghdr>(call.arg[1]);
  const size_t count = std::min<size_t>(static_cast<uint32_t>(call.arg[2]), kMostSegments);
  size_t finished = 0;
  for (bool more = true; more && finished < count; ++finished) {
    long result = one(&messages[finished].msg_hdr, finished, more);
    const auto length = static_cast<unsigned>(result);
    if (result >= 0 && !copy(&messages[finished].msg_len, &length, sizeof length)) result = -EFAULT;
    if (result >= 0) continue;
    if (finished == 0) return result;
    if (call.number == SYS_recvmmsg && has_taken_fatal_error(socket.descriptor, result))
      hold_taken_error(socket, static_cast<int>(-result));
    break;
  }
  return static_cast<long>(finished);
}

long send_buffers(Socket& socket, const Call& call, Buffers& buffers) {
  if (!buffers.parse()) return front::block(call);
  // Urgent data is outside the byte counts that the two ends compare. Control messages bear on the call as a
  // whole, and a socket with a slot makes a write that must wait in pieces.
  if ((buffers.has_control_messages || (buffers.flags & MSG_OOB) != 0) &&
      socket.barrier != wire::Reason::kSocketOption) {
    const Locked locked(process_lock);
    bar_from_rings(socket, wire::Reason::kSocketOption);
  }
  if ((buffers.flags & ~kRingSendFlags) != 0) buffers.kernel_only = true;
  return send_past_tap(socket, buffers);
}

long receive_buffers(Socket& socket, const Call& call, Buffers& buffers) {
  if (!buffers.parse() || (buffers.flags & (MSG_OOB | MSG_ERRQUEUE)) != 0) return front::block(call);
  const long result = receive_past_tap(socket, buffers);
  return result < 0 || buffers.describe(socket) ? result : -EFAULT;
}

}  // namespace

long receive_into_buffers(Socket& socket, const Call& call) {
  seek_slot_if_new(socket, Ahead::kOfRead);
  Buffers buffers(call, true);
  return receive_buffers(socket, call, buffers);
}

long send_from_buffers(Socket& socket, const Call& call) {
  seek_slot_if_new(socket, Ahead::kOfWrite);
  Buffers buffers(call, false);
  return send_buffers(socket, call, buffers);
}

long receive_messages(Socket& socket, const Call& call) {
  // Steps would ignore SO_RCVLOWAT.
  if (socket.is(State::kPinned) && socket.path == Path::kDirect)
    return as_reported(socket, front::block(call));
  auto* programs_timeout = pointer<timespec>(call.arg[4]);
  const int64_t timeout = read_timeout(programs_timeout);
  if (timeout < 0) return timeout;
  Deadline deadline(timeout);
  deadline.remaining();
  const int flags = static_cast<int>(call.arg[3]);
  return for_each_message(socket, call, [&](msghdr* message, size_t index, bool& more) {
    const int once = (flags & MSG_WAITFORONE) != 0 && index > 0 ? MSG_DONTWAIT : 0;
    const Call one = call_of(SYS_recvmsg, call.arg[0], message, (flags & ~MSG_WAITFORONE) | once);
    Buffers buffers(one, true);
    buffers.is_under_way = index > 0;
    const long result = receive_buffers(socket, one, buffers);
    if (result >= 0 && programs_timeout != nullptr) {
      const int64_t remaining = deadline.remaining();
      *programs_timeout = to_timespec(remaining);
      more = remaining > 0;
    }
    return result;
  });
}

long send_messages(Socket& socket, const Call& call) {
  return for_each_message(socket, call, [&](msghdr* message, size_t index, bool& more) {
    const Call one = call_of(SYS_sendmsg, call.arg[0], message, call.arg[3]);
    Buffers buffers(one, false);
    buffers.is_under_way = index > 0;
    const long result = send_buffers(socket, one, buffers);
    more = buffers.left() == 0;
    return result;
  });
}

}  // namespace nearwire::guest
