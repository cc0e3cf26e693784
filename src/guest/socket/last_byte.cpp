#include "guest/socket/last_byte.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "guest/socket/joining.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/transfer.hpp"
#include "protocol/channel/freezing.hpp"

namespace nearwire::guest {
namespace {

using channel::Tenancy;

// With the sending turn.
bool is_nothing_sent_since_ring(const Socket& socket) {
  const TcpCount& tcp = socket.out.tcp;
  return tcp.known && tcp.calls == 0 && tcp.bytes == socket.out.ring.ring().tcp_taken.load();
}

// The reader has seen the byte already, so TCP_CORK must not hold it back. Setting this option sends it.
void push(int descriptor) {
  int programs = 0;
  if (queued_bytes(descriptor, SIOCOUTQNSD) == 0 ||
      !get_option(descriptor, IPPROTO_TCP, TCP_NODELAY, programs))
    return;
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, programs);
}

// How many bytes the kernel has been given, give or take a constant.
uint64_t count_given(int descriptor) {
  tcp_info before{};
  tcp_info after{};
  for (get_option(descriptor, IPPROTO_TCP, TCP_INFO, before);; before = after) {
    const uint32_t queued = queued_bytes(descriptor, SIOCOUTQ);
    get_option(descriptor, IPPROTO_TCP, TCP_INFO, after);
    if (before.tcpi_bytes_acked == after.tcpi_bytes_acked) return after.tcpi_bytes_acked + queued;
  }
}

// The resend that is under way, under process_lock. It has all that a killed vfork child's parent needs.
struct {
  Socket* socket;
  linger programs;
  uint64_t given_before;
  unsigned char byte;
} resend;

Tenancy& reader_of(const Socket& socket) {
  return socket.mapping->shared->tenancy(socket.slot_index, 1 - socket.side);
}

// Once the agent has sealed the channel its memory may be parted, and the reader may not see the byte go.
void send_or_fail(Socket& socket, bool is_sent) {
  const int descriptor = socket.descriptor;
  if (socket.mapping->sealed()) return reset_connection(socket, descriptor);
  const long result =
      is_sent ? 1 : sys(SYS_sendto, descriptor, &resend.byte, 1, MSG_DONTWAIT | MSG_NOSIGNAL, nullptr, 0);
  if (result == 1) {
    ++socket.out.tcp.bytes;
    --socket.out.ring_bytes;
    push(descriptor);
  } else if (has_taken_fatal_error(descriptor, result)) {
    hold_error(socket, static_cast<int>(-as_reported(socket, result)));
  } else {
    reset_connection(socket, descriptor);
  }
}

void end_resend(Socket& socket) {
  set_option(socket.descriptor, SOL_SOCKET, SO_LINGER, resend.programs);
  own_tenancy(socket).state.fetch_and(~Tenancy::kIsResending);
  resend.socket = nullptr;
}

}  // namespace

// A taker sets its mark and then has the agent look for kIsResending. This does the two the other way round.
// With both turns nothing else changes the linger, by which a death between the two steps is a reset.
void resend_last_byte(Socket& socket) {
  constexpr int64_t kPatience = 20 * kMillisecond;
  if (!socket.is(State::kDraining) || socket.doubt.load() != 0) return;
  const TurnsIfFree turns(socket, kPatience);
  if (!turns || !is_nothing_sent_since_ring(socket) ||
      tcp_state(socket.descriptor) != TcpState::kEstablished ||
      !get_option(socket.descriptor, SOL_SOCKET, SO_LINGER, resend.programs))
    return;
  resend.given_before = count_given(socket.descriptor);
  resend.socket = &socket;
  own_tenancy(socket).state.fetch_or(Tenancy::kIsResending);
  set_option(socket.descriptor, SOL_SOCKET, SO_LINGER, kWhileUnread.on_close);
  // A process that has taken the socket may have written to it.
  if (!find_mark(socket.descriptor, wire::kOutsideMark) && !socket.mapping->sealed() &&
      channel::take_last_byte(socket.mapping->view, socket.out.ring.ring(), reader_of(socket), resend.byte))
    send_or_fail(socket, false);
  end_resend(socket);
}

void finish_resending() {
  if (resend.socket == nullptr) return;
  Socket& socket = *resend.socket;
  if ((reader_of(socket).state.load() & Tenancy::kLastByteIsTaken) != 0 && is_nothing_sent_since_ring(socket))
    send_or_fail(socket, count_given(socket.descriptor) != resend.given_before);
  end_resend(socket);
}

}  // namespace nearwire::guest
