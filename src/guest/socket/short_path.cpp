#include "guest/socket/short_path.hpp"

#include <sys/uio.h>

#include <span>

#include "guest/link/notices.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/pace.hpp"
#include "guest/socket/peers_death.hpp"
#include "guest/socket/records.hpp"
#include "guest/socket/room.hpp"
#include "guest/socket/transfer.hpp"
#include "guest/socket/upkeep.hpp"
#include "guest/sys/spare_stack.hpp"

namespace nearwire::guest {
namespace {

// The program's side of a call with one buffer. This class and the next copy with `copy`, and return false
// for bad memory.
class OneBuffer {
 public:
  explicit OneBuffer(const Call& call) : next_(pointer<unsigned char>(call.arg[1])), size_(call.arg[2]) {}

  [[nodiscard]] size_t size() const { return size_; }
  bool gather(unsigned char* to) const { return copy(to, next_, size_); }
  // Goes on from where the last call stopped.
  bool scatter(const unsigned char* from, size_t count) {
    return copy(std::exchange(next_, next_ + count), from, count);
  }

 private:
  unsigned char* next_;
  size_t size_;
};

// The same for a few segments, of which it has a private copy.
class Segments {
 public:
  // False if they are too many, or the slow path must judge them.
  bool load(const iovec* programs, size_t count) {
    if (count - 1 >= kMost || !copy(segments_, programs, count * sizeof(iovec))) return false;
    count_ = count;
    size_t any_bits = 0;
    for (const iovec& segment : std::span(segments_, count)) {
      size_ += segment.iov_len;
      any_bits |= segment.iov_len;
    }
    return any_bits <= INT32_MAX;
  }

  [[nodiscard]] size_t size() const { return size_; }

  bool gather(unsigned char* to) const {
    for (const iovec& segment : std::span(segments_, count_)) {
      if (!copy(to, segment.iov_base, segment.iov_len)) return false;
      to += segment.iov_len;
    }
    return true;
  }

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
  static constexpr size_t kMost = 16;

  iovec segments_[kMost];
  size_t count_ = 0;
  size_t next_ = 0;
  size_t size_ = 0;
};

// The program may have closed the socket during the call, and the kernel's close may linger. As the socket's
// last user, this thread makes that close with no lock held.
[[gnu::cold, gnu::noinline]] long finish_for_others(Socket& socket, TurnLock& turn, long result) {
  on_spare_stack(front::this_thread(), [&] {
    uint32_t users = socket.users.load();
    while (users != 0 && !socket.users.compare_exchange(users, users + 1)) {
    }
    serve_others(socket, turn);
    handle_agent_notices();
    if (users == 0) return;
    if (socket.has(Fact::kCloseIsPutOff)) Locked{process_lock};  // another thread has taken the news
    release(socket);
  });
  return result;
}

[[gnu::cold, gnu::noinline]] bool keep_up_aside(Socket& socket, TurnLock& turn) {
  bool has_news = false;
  on_spare_stack(front::this_thread(), [&] { has_news = keep_up(socket, turn); });
  return has_news;
}

[[gnu::cold, gnu::noinline]] void ask_for_room_aside(Mapping& mapping) {
  on_spare_stack(front::this_thread(), [&] { ask_for_more_room(mapping); });
}

// Runs `work(socket)` in the turn of `direction`, if the call's descriptor is on rings and nothing else is
// due.
template <auto direction, typename Work>
long in_turn(const Call& call, const Thread& thread, Work&& work) {
  const Atomic<uintptr_t>& place = nearwire_descriptor_table.words.load()[static_cast<uint32_t>(call.arg[0])];
  const uintptr_t found = place.load();
  const uintptr_t address = found - static_cast<uintptr_t>(Path::kRing);
  if (((address & Word::kPathBits) | mailbox->notices.load()) != 0 || thread.in_vfork ||
      thread.faults.state < FaultSignals::kOpen) [[unlikely]] {
    return kSlowPath;
  }
  Socket& socket = *pointer<Socket>(static_cast<long>(address));
  TurnLock& turn = (socket.*direction).turn;
  if (!turn.try_take_to_copy()) [[unlikely]]
    return kSlowPath;
  long result = kSlowPath;
  if (place.load() == found) [[likely]]
    result = work(socket);
  if (turn.end()) [[unlikely]]
    return finish_for_others(socket, turn, result);
  return result;
}

[[gnu::cold, gnu::noinline]] long abandon(channel::Writer& ring, uint32_t chunk, uint32_t length) {
  ring.discard({chunk, length});
  return kSlowPath;
}

// False until the dialler has joined, and so chosen its desk.
[[gnu::cold, gnu::noinline]] bool find_peers_doorbell(Socket& socket) {
  const Mapping& mapping = *socket.mapping;
  const channel::Cell cell{mapping.shared->cell(socket.slot_index).load()};
  if (!cell.is_open())
    socket.out.peers_doorbell =
        word(&mapping.their_doorbell(cell.desk(1 - socket.side))) - word(mapping.shared);
  return !cell.is_open();
}

channel::Doorbell& peers_doorbell(const Sending& out) {
  return *pointer<channel::Doorbell>(word(out.ring.view().channel) + out.peers_doorbell);
}

// One record, on a ring that is open and far from full.
template <typename Source>
long send_record(Socket& socket, const Source& source, Thread& thread) {
  Sending& out = socket.out;
  channel::Writer& ring = out.ring;
  const auto size = static_cast<uint32_t>(source.size());
  if (out.peers_doorbell == 0 && !find_peers_doorbell(socket)) [[unlikely]]
    return kSlowPath;
  const uint64_t now = ticks_now();
  if (is_upkeep_due(socket, now) && keep_up_aside(socket, out.turn)) [[unlikely]]
    return kSlowPath;
  // These are rarely in the cache, and each atomic below would wait for one of them in turn.
  __builtin_prefetch(&ring.ring(), 1);
  __builtin_prefetch(&peers_doorbell(out), 1);
  __builtin_prefetch(ring.view().channel, 1);
  const channel::Tail tail{ring.ring().tail.load()};
  const uint32_t unread = ring.unread();
  if (!out.tcp.is_confirmed || out.tcp.calls != 0 || !ring.open(tail, out.tcp.bytes) ||
      unread + size > out.limit / 2) [[unlikely]]
    return kSlowPath;
  if (unread != 0 && is_time_to_look_for_death(ring.ring(), rough_time_of(now))) [[unlikely]]
    return kSlowPath;
  stamp_write(socket, unread, now);
  const channel::Writer::Draft draft = ring.reserve(size);
  if (!draft) [[unlikely]]
    return kSlowPath;
  unsigned char* const bytes = ring.bytes_of(draft);
  ring.write_header(draft);
  if (!source.gather(bytes) || !ring.commit_once(draft, tail)) [[unlikely]]
    return abandon(ring, draft.chunk, size);
  if (channel::Doorbell& doorbell = peers_doorbell(out);
      channel::announce(doorbell, out.slot_index, ring.ring()))
    wake_peer(*socket.mapping, doorbell, ring.ring());
  count_ring_bytes_written(socket, size, thread);  // last, so that no locked instruction waits for its lines
  if (is_near_end_of_pool(*ring.view().channel, draft.chunk)) [[unlikely]]
    ask_for_room_aside(*socket.mapping);
  if (size >= kBulkBytes) [[unlikely]]
    note_bulk(socket, size, thread);
  return size;
}

// Returns 0 if it has read nothing.
template <typename Target>
[[gnu::noinline]] uint32_t read_records(Socket& socket, Target target) {
  channel::Reader& ring = socket.in.ring;
  const auto take = [&](const unsigned char* bytes, uint32_t count) {
    return target.scatter(bytes, count) ? count : 0;
  };
  const long count = ring.collect() ? ring.read(target.size(), false, take) : channel::kNonsense;
  if (count == channel::kNonsense) socket.note(Fact::kRingIsNonsense);
  if (ring.unread() != 0) socket.read_at = rough_now();
  return std::max(count, 0L);
}

// From a ring whose direction has nothing on TCP.
template <typename Target>
long receive_records(Socket& socket, Target& target, bool dont_wait) {
  Receiving& in = socket.in;
  channel::Reader& ring = in.ring;
  if (is_upkeep_due(socket, ticks_now()) && keep_up_aside(socket, in.turn)) [[unlikely]]
    return kSlowPath;
  const channel::Tail tail{ring.ring().tail.load()};
  if (!in.is_run_proved.load() || socket.kernel_news.is_set() || !ring.tcp_is_quiet(tail, in.tcp.bytes))
      [[unlikely]]
    return kSlowPath;
  if (tail.written() == ring.consumed()) {
    if (in.was_empty || !(in.nonblocking || dont_wait)) return kSlowPath;
    in.was_empty = true;
    return -EAGAIN;
  }
  __builtin_prefetch(ring.view().channel, 1);
  __builtin_prefetch(&socket.out, 1);  // for the reply
  bool has_begun = false;
  uint32_t count =
      ring.read_only_record(tail, target.size(), [&](const unsigned char* bytes, uint32_t length) {
        has_begun = true;
        return target.scatter(bytes, length);
      });
  if (!has_begun) [[unlikely]]
    count = read_records(socket, target);
  if (count == 0) [[unlikely]]
    return kSlowPath;
  in.was_empty = false;
  count_ring_bytes_read(socket, count);
  if (count >= kBulkBytes) [[unlikely]]
    note_bulk_read(socket, count, front::this_thread());
  return count;
}

template <typename Source>
long send_from(const Source& source, int flags, const Call& call, Thread& thread) {
  if (source.size() - 1 >= channel::kMaxRecordBytes || (flags & ~kRingSendFlags) != 0) return kSlowPath;
  return in_turn<&Socket::out>(call, thread,
                               [&](Socket& socket) { return send_record(socket, source, thread); });
}

template <typename Target>
long receive_into(Target& target, int flags, const Call& call, const Thread& thread) {
  if (static_cast<long>(target.size()) <= 0 || (flags & ~(MSG_DONTWAIT | MSG_NOSIGNAL)) != 0)
    return kSlowPath;
  return in_turn<&Socket::in>(call, thread, [&](Socket& socket) {
    return receive_records(socket, target, (flags & MSG_DONTWAIT) != 0);
  });
}

// A header or a list of segments is copied before the turn is taken, so this much is checked beforehand.
bool may_copy_for_ring(const Call& call, const Thread& thread) {
  return word_at(call.arg[0]).path() == Path::kRing && thread.faults.state >= FaultSignals::kOpen;
}

// writev and sendmsg.
[[gnu::hot, gnu::flatten, gnu::noinline]] long send_segments(const Call& call, Thread& thread) {
  if (!may_copy_for_ring(call, thread)) return kSlowPath;
  const auto* programs = pointer<iovec>(call.arg[1]);
  size_t count = call.arg[2];
  int flags = 0;
  if (call.number == SYS_sendmsg) {
    msghdr message;
    if (!copy(&message, programs, sizeof message) || message.msg_namelen != 0 || message.msg_controllen != 0)
      return kSlowPath;
    programs = message.msg_iov;
    count = message.msg_iovlen;
    flags = static_cast<int>(call.arg[2]);
  }
  Segments segments;
  return segments.load(programs, count) ? send_from(segments, flags, call, thread) : kSlowPath;
}

[[gnu::flatten, gnu::noinline]] long receive_segments(const iovec* programs, size_t count, int flags,
                                                      const Call& call, const Thread& thread) {
  Segments segments;
  return segments.load(programs, count) ? receive_into(segments, flags, call, thread) : kSlowPath;
}

// readv and recvmsg. The header is first written back unchanged, so that a bad one is found before a byte is
// taken.
[[gnu::noinline]] long receive_message(const Call& call, const Thread& thread) {
  if (!may_copy_for_ring(call, thread)) return kSlowPath;
  if (call.number == SYS_readv)
    return receive_segments(pointer<iovec>(call.arg[1]), call.arg[2], 0, call, thread);
  const Socket* socket = socket_at(call.arg[0]);
  auto* programs = pointer<msghdr>(call.arg[1]);
  constexpr size_t kWritten = offsetof(msghdr, msg_flags) + sizeof programs->msg_flags;
  msghdr message;
  if (socket == nullptr || socket->options.reports_queue || !copy(&message, programs, sizeof message) ||
      !copy(programs, &message, kWritten)) {
    return kSlowPath;
  }
  const long result =
      receive_segments(message.msg_iov, message.msg_iovlen, static_cast<int>(call.arg[2]), call, thread);
  if (result < 0) return result;
  if (message.msg_name != nullptr) message.msg_namelen = 0;
  message.msg_controllen = message.msg_flags = 0;
  return copy(programs, &message, kWritten) ? result : -EFAULT;
}

}  // namespace

[[gnu::hot, gnu::flatten]] long try_short_read(const Call& call, Thread& thread) {
  int flags = 0;
  if (call.number != SYS_read) {
    if (call.number != SYS_recvfrom) return receive_message(call, thread);
    if (call.arg[4] != 0) return kSlowPath;
    flags = static_cast<int>(call.arg[3]);
  }
  OneBuffer buffer(call);
  return receive_into(buffer, flags, call, thread);
}

[[gnu::hot, gnu::flatten]] long try_short_write(const Call& call, Thread& thread) {
  int flags = 0;
  if (call.number != SYS_write) {
    if (call.number != SYS_sendto) return send_segments(call, thread);
    if (call.arg[4] != 0) return kSlowPath;
    flags = static_cast<int>(call.arg[3]);
  }
  return send_from(OneBuffer(call), flags, call, thread);
}

}  // namespace nearwire::guest
