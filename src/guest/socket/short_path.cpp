#include "guest/socket/short_path.hpp"

#include <span>

#include "guest/link/notices.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/pacing.hpp"
#include "guest/socket/records.hpp"
#include "guest/socket/transfer.hpp"

namespace nearwire::guest {
namespace {

constexpr size_t kMostSegments = 16;

bool is_still_on_rings(const Socket& socket, int descriptor) {
  return word_at(descriptor).value == (word(&socket) | static_cast<uintptr_t>(Path::kRing));
}

[[gnu::cold, gnu::noinline]] void finish_for_others(Socket& socket, TurnLock& turn) {
  serve_others(socket, turn);
  handle_agent_notices();
}

template <typename Work>
long in_turn(Socket& socket, TurnLock& turn, int descriptor, Work&& work) {
  if (!turn.try_take()) [[unlikely]]
    return kSlowPath;
  const long result = is_still_on_rings(socket, descriptor) ? work() : kSlowPath;
  if (turn.end()) [[unlikely]]
    finish_for_others(socket, turn);
  return result;
}

// One record, on a ring that is open and far from full. `fill` copies the bytes, and returns false for bad
// memory.
template <typename Fill>
long send_record(Socket& socket, uint32_t size, Fill&& fill) {
  Sending& out = socket.out;
  channel::Writer& ring = out.ring;
  channel::Channel& channel = *ring.view().channel;
  // The slow path has these lines to wait for, one after another.
  __builtin_prefetch(&ring.ring(), 1);
  __builtin_prefetch(&channel.free_chunks, 1);
  const uint64_t now = __builtin_ia32_rdtsc();
  const uint32_t unread = ring.unread();
  if (!out.tcp.known || out.tcp.calls != 0 || !ring.open(out.tcp.bytes) || unread + size > out.limit / 2 ||
      (unread != 0 && is_time_to_look_for_death(ring.ring(), rough_time_of(now)))) [[unlikely]] {
    return kSlowPath;
  }
  const channel::Writer::Draft draft = ring.reserve(size);
  if (draft.bytes == nullptr) [[unlikely]]
    return kSlowPath;
  if (!fill(draft.bytes) || !ring.commit(draft, size, out.tcp.bytes, now)) [[unlikely]] {
    ring.discard(draft);
    return kSlowPath;
  }
  notify(*socket.mapping, out.slot_index, ring.ring());
  count_ring_bytes_written(socket, size, now);
  if (is_near_end_of_pool(channel, draft.extent)) [[unlikely]]
    ask_for_more_room(*socket.mapping);
  return size;
}

[[gnu::cold, gnu::noinline]] void after_unusual_read(Socket& socket) {
  if (socket.in.ring.claim_waiting_writer(socket.in.tcp.bytes)) notify_peer(socket);
  // The agent may have set reset-on-close for the bytes just read.
  if (channel::Tail{socket.in.ring.ring().tail.load()}.sealed()) socket.in.turn.leave_chore();
}

// From a ring whose direction has nothing on TCP. `take` copies bytes, and returns false for bad memory.
template <typename Take>
long receive_records(Socket& socket, size_t size, int flags, Take&& take) {
  Receiving& in = socket.in;
  channel::Reader& ring = in.ring;
  if (!in.tcp.known || socket.kernel_news.is_set() || !ring.tcp_is_quiet(in.tcp.bytes) || !ring.collect())
      [[unlikely]]
    return kSlowPath;
  if (ring.unread() == 0) {
    if (in.was_empty || (!in.nonblocking && flags == 0)) return kSlowPath;
    in.was_empty = true;
    return -EAGAIN;
  }
  const long count = ring.read(size, false, [&](const unsigned char* bytes, uint32_t offered) {
    return take(bytes, offered) ? offered : 0;
  });
  if (count <= 0) [[unlikely]] {
    if (count == channel::kNonsense) socket.note(Fact::kRingIsNonsense);
    return kSlowPath;
  }
  in.was_empty = false;
  if ((ring.ring().tail.load() & (channel::Tail::kWakeMask | channel::Tail::kSealed)) != 0) [[unlikely]]
    after_unusual_read(socket);
  if (ring.unread() != 0) socket.read_at = rough_now();
  count_ring_bytes_read(socket, count);
  return count;
}

// A private copy of a few of the program's segments.
class Segments {
 public:
  // False if they are too many, or the slow path must judge them.
  bool load(const iovec* programs, size_t count) {
    if (count - 1 >= kMostSegments || !copy(segments_, programs, count * sizeof(iovec))) return false;
    count_ = count;
    size_t any_bits = 0;
    for (const iovec& segment : std::span(segments_, count)) {
      size_ += segment.iov_len;
      any_bits |= segment.iov_len;
    }
    return size_ != 0 && any_bits <= INT32_MAX;
  }

  [[nodiscard]] size_t size() const { return size_; }

  bool gather(unsigned char* to) const {
    for (const iovec& segment : std::span(segments_, count_)) {
      if (!copy(to, segment.iov_base, segment.iov_len)) return false;
      to += segment.iov_len;
    }
    return true;
  }

  // Goes on from where the last call stopped.
  bool scatter(const unsigned char* from, size_t count) {
    while (count > 0) {
      iovec& segment = segments_[next_];
      const size_t piece = std::min(segment.iov_len, count);
      if (!copy(segment.iov_base, from, piece)) return false;
      segment = {static_cast<char*>(segment.iov_base) + piece, segment.iov_len - piece};
      from += piece;
      count -= piece;
      if (segment.iov_len == 0) ++next_;
    }
    return true;
  }

 private:
  iovec segments_[kMostSegments];
  size_t count_ = 0;
  size_t next_ = 0;
  size_t size_ = 0;
};

bool is_short_send(size_t size, int flags) {
  return size - 1 < channel::kMaxRecordBytes && (flags & ~kRingSendFlags) == 0;
}

bool is_short_receive(size_t size, int flags) {
  return static_cast<long>(size) > 0 && (flags & ~(MSG_DONTWAIT | MSG_NOSIGNAL)) == 0;
}

}  // namespace

[[gnu::flatten]] long ring_send(Socket& socket, int descriptor, const void* bytes, size_t size, int flags) {
  if (!is_short_send(size, flags)) return kSlowPath;
  return in_turn(socket, socket.out.turn, descriptor, [&] {
    return send_record(socket, size, [&](unsigned char* to) { return copy(to, bytes, size); });
  });
}

[[gnu::flatten]] long ring_receive(Socket& socket, int descriptor, void* bytes, size_t size, int flags) {
  if (!is_short_receive(size, flags)) return kSlowPath;
  auto* next = static_cast<unsigned char*>(bytes);
  return in_turn(socket, socket.in.turn, descriptor, [&] {
    return receive_records(socket, size, flags & MSG_DONTWAIT,
                           [&](const unsigned char* from, uint32_t count) {
                             return copy(std::exchange(next, next + count), from, count);
                           });
  });
}

[[gnu::flatten]] long ring_send_vector(Socket& socket, int descriptor, const iovec* programs, size_t count,
                                       int flags) {
  Segments segments;
  if (!segments.load(programs, count) || !is_short_send(segments.size(), flags)) return kSlowPath;
  return in_turn(socket, socket.out.turn, descriptor, [&] {
    return send_record(socket, segments.size(), [&](unsigned char* to) { return segments.gather(to); });
  });
}

[[gnu::flatten]] long ring_receive_vector(Socket& socket, int descriptor, const iovec* programs, size_t count,
                                          int flags) {
  Segments segments;
  if (!segments.load(programs, count) || !is_short_receive(segments.size(), flags)) return kSlowPath;
  return in_turn(socket, socket.in.turn, descriptor, [&] {
    return receive_records(
        socket, segments.size(), flags & MSG_DONTWAIT,
        [&](const unsigned char* from, uint32_t size) { return segments.scatter(from, size); });
  });
}

long ring_send_message(Socket& socket, int descriptor, const msghdr* programs, int flags) {
  msghdr message;
  if (!copy(&message, programs, sizeof message) || message.msg_namelen != 0 || message.msg_controllen != 0)
    return kSlowPath;
  return ring_send_vector(socket, descriptor, message.msg_iov, message.msg_iovlen, flags);
}

// The header is written back first, unchanged, so that a bad one is found before any byte is taken.
long ring_receive_message(Socket& socket, int descriptor, msghdr* programs, int flags) {
  constexpr size_t kWritten = offsetof(msghdr, msg_flags) + sizeof programs->msg_flags;
  msghdr message;
  if (socket.options.reports_queue || !copy(&message, programs, sizeof message) ||
      !copy(programs, &message, kWritten))
    return kSlowPath;
  const long result = ring_receive_vector(socket, descriptor, message.msg_iov, message.msg_iovlen, flags);
  if (result < 0) return result;
  if (message.msg_name != nullptr) message.msg_namelen = 0;
  message.msg_controllen = message.msg_flags = 0;
  return copy(programs, &message, kWritten) ? result : -EFAULT;
}

}  // namespace nearwire::guest
