#include "guest/socket/last_byte.hpp"

#include <linux/sockios.h>

#include "guest/socket/joining.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/transfer.hpp"
#include "protocol/channel/freezing.hpp"

namespace nearwire::guest {
namespace {

using channel::Tenancy;

// With the sending turn. A process that has taken the socket may have written to it.
bool is_next_on_tcp(const Socket& socket) {
  const TcpCount& tcp = socket.out.tcp;
  return tcp.known && tcp.calls == 0 && tcp.bytes == socket.out.ring.ring().tcp_taken.load() &&
         tcp_state(socket.descriptor) == TcpState::kEstablished &&
         !find_mark(socket.descriptor, wire::kOutsideMark);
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

// Once the agent has sealed the channel its memory may be parted, and the reader may not see the byte go.
void send_or_fail(Socket& socket, unsigned char byte) {
  const int descriptor = socket.descriptor;
  if (socket.mapping->sealed()) return reset_connection(socket, descriptor);
  const long result = sys(SYS_sendto, descriptor, &byte, 1, MSG_DONTWAIT | MSG_NOSIGNAL, nullptr, 0);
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

}  // namespace

// A taker sets its mark and then has the agent look for kIsResending. This does the two the other way round.
// With both turns nothing else changes the linger, by which a death between the two steps is a reset.
void resend_last_byte(Socket& socket) {
  constexpr int64_t kPatience = 20 * kMillisecond;
  if (!socket.is(State::kDraining) || socket.doubt.load() != 0) return;
  const TurnsIfFree turns(socket, kPatience);
  if (!turns) return;
  own_tenancy(socket).state.fetch_or(Tenancy::kIsResending);
  if (linger before{}; is_next_on_tcp(socket) && !socket.mapping->sealed() &&
                       get_option(socket.descriptor, SOL_SOCKET, SO_LINGER, before)) {
    set_option(socket.descriptor, SOL_SOCKET, SO_LINGER, kWhileUnread.on_close);
    Tenancy& reader = socket.mapping->shared->tenancy(socket.slot_index, 1 - socket.side);
    if (const auto byte = channel::take_last_byte(socket.mapping->view, socket.out.ring.ring(), reader))
      send_or_fail(socket, *byte);
    set_option(socket.descriptor, SOL_SOCKET, SO_LINGER, before);
  }
  own_tenancy(socket).state.fetch_and(~Tenancy::kIsResending);
}

}  // namespace nearwire::guest
