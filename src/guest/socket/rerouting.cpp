#include "guest/socket/rerouting.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <bit>

#include "guest/link/mailbox.hpp"
#include "guest/link/spin.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/passage.hpp"
#include "guest/socket/refill.hpp"
#include "guest/socket/run.hpp"
#include "protocol/wire/socket_map.hpp"

namespace nearwire::guest {
namespace {

bool is_in_map(int descriptor) {
  return wire::is_in_socket_map(
      [&](msghdr* message, int flags) { return sys(SYS_recvmsg, descriptor, message, flags); });
}

bool had_no_map_within_a_second() {
  return __builtin_ia32_rdtsc() - mailbox->mapless_at.load() < to_ticks(kSecond);
}

bool has_bytes_or_end(int descriptor) {
  return (poll_now(descriptor, POLLIN) & POLLIN) != 0;
}

// Returns false, for a confirmation that ends so.
bool give_up_rings(Socket& socket) {
  socket.flow.rerouting.was_seen.store(true);
  seal_at_once(socket, *socket.slot.load());
  return false;
}

void look_for_map(Socket& socket) {
  if (is_in_map(socket.descriptor)) give_up_rings(socket);
}

// A writer announces each write to TCP first, until the ring is sealed. This needs no turn.
bool has_unannounced_bytes(const Socket& socket) {
  const channel::Ring& ring = socket.in.ring.ring();
  const uint32_t taken = ring.tcp_taken.load();
  return is_running(ring) && has_bytes_or_end(socket.descriptor) &&
         queued_bytes(socket.descriptor, FIONREAD) > 0 && is_running(ring) && ring.tcp_taken.load() == taken;
}

// The same for a sealed ring. Until the run is over, only a recall sends, and that freezes the ring first.
bool has_bytes_in_sealed_run(const Socket& socket) {
  const channel::Ring& ring = socket.in.ring.ring();
  const auto is_in_run = [&] {
    const channel::End& writer = peers_end(socket);
    return writer.run() != Run::kNone && writer.run() != Run::kStranded && !is_frozen(ring) &&
           !writer.has_left() && !socket.mapping->may_be_parted(socket.slot_index);
  };
  return channel::Tail{ring.tail.load()}.sealed() && socket.flow.recalled.load() == Recalled::kAwaited &&
         is_in_run() && queued_bytes(socket.descriptor, FIONREAD) > 0 && is_in_run();
}

// No time namespace shifts these clocks.
int64_t milliseconds_by(clockid_t clock) {
  timespec now{};
  sys(SYS_clock_gettime, clock, &now);
  return now.tv_sec * 1000 + now.tv_nsec / kMillisecond;
}

// Between runs, these bits of the ring's stamp hold the millisecond at which the reader found its kernel's
// queue empty. As a part of the stamp they are worth less than a millisecond.
constexpr uint64_t kLookBits = (1 << 20) - 1;

void note_look(channel::Ring& ring) {
  ring.stamp.store_release((ring.stamp.load() & ~kLookBits) | (milliseconds_by(CLOCK_REALTIME) & kLookBits));
}

// Such bytes may wait in the kernel of a reader that has made no call since. To stay on TCP then saves the
// connection, which `prove_run` could only end. `now` is by the coarse clock, from before `info` was read, so
// an acknowledgement never seems later than it was.
bool was_acknowledged_after_look(const channel::Ring& ring, const tcp_info& info, int64_t now) {
  // A reader that has written since has looked again.
  if (info.tcpi_last_ack_recv >= info.tcpi_last_data_recv) return false;
  // The last acknowledgement may only answer a probe. The smoothed round trip is over an eighth of the last.
  const int64_t longest_trip = info.tcpi_rtt * int64_t{8} / 1000;
  const auto age = std::max<int64_t>(info.tcpi_last_ack_recv, info.tcpi_last_data_sent - longest_trip);
  const int64_t drift = 1 + age / 1000;
  return ((now - age - drift - ring.stamp.load()) & kLookBits) < kLookBits / 2;
}

// The kernel gives the largest number until it has measured one.
int64_t shortest_round_trip(int descriptor) {
  tcp_info info{};
  get_option(descriptor, IPPROTO_TCP, TCP_INFO, info);
  return info.tcpi_min_rtt * kMicrosecond;
}

// A reply by ring can beat the acknowledgement of its request every time, and keep each next one on TCP. A
// write that may not sleep yields as it would for a full ring, if the path can answer in that time.
void await_acknowledgement_now_and_then(Socket& socket, bool may_sleep) {
  constexpr uint8_t kFirstToWait = 4;
  const int64_t longest = (may_sleep ? 4 : 2) * kMillisecond;
  const uint8_t writes = ++socket.flow.rerouting.early_writes;
  if (writes < kFirstToWait || !std::has_single_bit(writes)) return;
  if (!may_sleep && (!spinning_is_allowed || shortest_round_trip(socket.descriptor) > longest)) return;
  const int64_t until = rough_now() + longest;
  while (queued_bytes(socket.descriptor, SIOCOUTQ) != 0 && rough_now() < until)
    may_sleep ? nap(50 * kMicrosecond) : static_cast<void>(sys(SYS_sched_yield));
}

}  // namespace

bool is_rerouted(const Socket& socket) {
  return socket.flow.rerouting.was_seen.load() || is_in_map(socket.descriptor);
}

uint32_t waiting_in_kernel(int descriptor) {
  const uint32_t queued = queued_bytes(descriptor, FIONREAD);
  return queued == 0 && is_in_map(descriptor) && has_bytes_or_end(descriptor) ? INT32_MAX : queued;
}

bool confirm_taken(Socket& socket) {
  // A writer may announce up to 2^31 bytes more, so a larger difference means that the reader is behind.
  constexpr uint32_t kMostAdded = 1U << 30;
  TcpCount& tcp = socket.in.tcp;
  if (tcp.is_confirmed) return true;
  // A reader that is behind asks the kernel nothing. One that is ahead has had bytes that nobody wrote.
  if (const uint32_t published = socket.in.ring.ring().tcp_sent.load(); published != 0) {
    const uint32_t ahead = tcp.bytes - (published - 1);
    if (ahead != 0) return ahead < kMostAdded && give_up_rings(socket);
  }
  if (!socket.flow.reading_lead.is_reached(tcp.bytes)) return false;
  socket.in.is_run_proved.store(tcp.bytes == 0);
  if (tcp.bytes != 0) {
    set_option(socket.descriptor, IPPROTO_TCP, TCP_QUICKACK, 1);
    if (!socket.mapping->joins_two_kernels) note_look(socket.in.ring.ring());
  }
  tcp_info info{};
  if (!get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info) ||
      static_cast<uint32_t>(info.tcpi_bytes_received) != socket.flow.rerouting.taken_origin + tcp.bytes ||
      has_bytes_or_end(socket.descriptor)) {
    return false;
  }
  socket.flow.rerouting.received_before_run.store(info.tcpi_bytes_received);
  return tcp.is_confirmed = !is_in_map(socket.descriptor) || give_up_rings(socket);
}

bool confirm_sent(Socket& socket, bool may_sleep) {
  TcpCount& tcp = socket.out.tcp;
  if (!heed_network(socket)) return false;
  if (tcp.is_confirmed) return true;
  if (std::exchange(socket.flow.rerouting.has_sent_nothing, false) && tcp.bytes == 0)
    return tcp.is_confirmed = begin_run(socket, socket.flow.rerouting.sent_origin);
  if (!socket.flow.writing_lead.is_reached(tcp.bytes)) return false;
  await_acknowledgement_now_and_then(socket, may_sleep);
  const bool can_compare_times = tcp.bytes != 0 && !socket.mapping->joins_two_kernels;
  const int64_t now = can_compare_times ? milliseconds_by(CLOCK_REALTIME_COARSE) : 0;
  tcp_info info{};
  if (!get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info) ||
      static_cast<TcpState>(info.tcpi_state) != TcpState::kEstablished || info.tcpi_unacked != 0 ||
      info.tcpi_notsent_bytes != 0)
    return false;
  const auto given = static_cast<uint32_t>(info.tcpi_bytes_acked);
  if (given != socket.flow.rerouting.sent_origin + tcp.bytes || is_in_map(socket.descriptor))
    return give_up_rings(socket);
  // After a run with nothing on TCP since, the reader has not looked again, and the stamp is a write's.
  const channel::End& own = own_end(socket);
  const bool follows_run = own.run_word.load() != 0 && own.given.load() == given;
  if (can_compare_times && !follows_run && was_acknowledged_after_look(socket.out.ring.ring(), info, now))
    return false;
  const channel::Tail tail{socket.out.ring.ring().tail.load()};
  if (!tail.open() || socket.flow.rerouting.last_sent.differ_from(tail)) return false;
  socket.flow.rerouting.early_writes = 0;
  return tcp.is_confirmed = begin_run(socket, given);
}

bool prove_run(Socket& socket) {
  // No upkeep hears the kernel once the rings are sealed.
  if (!is_running(socket.in.ring.ring()) && has_bytes_round_ring(socket))
    return socket.note(Fact::kRingIsNonsense), false;
  if (socket.in.is_run_proved.load() && !socket.kernel_news.is_set()) return true;
  if (has_unannounced_bytes(socket)) return socket.note(Fact::kRingIsNonsense), false;
  socket.in.is_run_proved.store(socket.in.tcp.known);
  return true;
}

bool prove_end_of_run(Socket& socket) {
  if (socket.in.ring_bytes == 0 || !socket.in.is_run_proved.load() ||
      !(has_unannounced_bytes(socket) || has_bytes_in_sealed_run(socket)))
    return true;
  return socket.note(Fact::kRingIsNonsense), false;
}

void look_after_write(Socket& socket) {
  socket.flow.rerouting.has_sent_nothing = false;
  look_for_map(socket);
  if (!socket.in.is_run_proved.load() && has_unannounced_bytes(socket)) give_up_rings(socket);
}

// A call that is in the kernel may be waiting for a page there, with the lock that the look needs.
void look_for_map_now_and_then(Socket& socket, int64_t now) {
  constexpr uint8_t kUpkeepsPerLook = 16;
  Rerouting& own = socket.flow.rerouting;
  const auto second = static_cast<uint16_t>(now / kSecond);
  if (++own.upkeeps % kUpkeepsPerLook != 0 && (second == own.looked_in || had_no_map_within_a_second()))
    return;
  if (!socket.in.tcp.known || socket.in.tcp.calls + socket.out.tcp.calls != 0) return;
  own.looked_in = second;
  look_for_map(socket);
}

}  // namespace nearwire::guest
