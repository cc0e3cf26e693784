#include "guest/socket/refill.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>

#include "guest/socket/buffer_size.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/patience.hpp"
#include "guest/socket/peers_death.hpp"
#include "guest/socket/resetting.hpp"
#include "guest/socket/tcp_state.hpp"
#include "guest/sys/marks.hpp"
#include "guest/sys/standard_numbers.hpp"
#include "protocol/wire/recall.hpp"

namespace nearwire::guest {
namespace {

// The kernel answers within each call, unless it delays an acknowledgement or a firewall is in the way.
constexpr int64_t kLongest = 500 * kMillisecond;

bool dial_without_waiting(int descriptor, const sockaddr_in6& name, socklen_t size) {
  const sockaddr nowhere{AF_UNSPEC, {}};
  if (sys(SYS_connect, descriptor, &nowhere, sizeof nowhere) != 0) return false;
  const long flags = sys(SYS_fcntl, descriptor, F_GETFL);
  sys(SYS_fcntl, descriptor, F_SETFL, flags | O_NONBLOCK);
  const long result = sys(SYS_connect, descriptor, &name, size);
  sys(SYS_fcntl, descriptor, F_SETFL, flags);
  return result == 0 || result == -EINPROGRESS;
}

// Returns the other end of the socket's new connection, or a negative number. Anybody may call the listener.
int reconnect(int descriptor, Patience& patience) {
  sockaddr_in6 name{};
  socklen_t size = sizeof name;
  sys(SYS_getsockname, descriptor, &name, &size);
  name.sin6_port = 0;  // in the same place for IPv4
  const long listener = open_own(SYS_socket, name.sin6_family, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
  // Its connection inherits this, so no kill can make that send a FIN.
  set_option(static_cast<int>(listener), SOL_SOCKET, SO_LINGER, wire::kResetOnClose);
  long accepted = -1;
  sockaddr_in6 caller{};
  if (sys(SYS_bind, listener, &name, size) == 0 && sys(SYS_listen, listener, 1) == 0 &&
      sys(SYS_getsockname, listener, &name, &size) == 0 && dial_without_waiting(descriptor, name, size)) {
    do {
      accepted = open_own(SYS_accept4, listener, &caller, &size, SOCK_CLOEXEC);
    } while (accepted == -EAGAIN && patience.nap());
  }
  sys(SYS_close, listener);
  sys(SYS_getsockname, descriptor, &name, &size);
  if (__builtin_memcmp(&name, &caller, size) == 0) return static_cast<int>(accepted);
  sys(SYS_close, accepted);
  return -1;
}

bool send_all(int sender, channel::Reader& ring, Patience& patience) {
  const auto send = [sender](const unsigned char* bytes, uint32_t count) {
    const long sent = sys(SYS_sendto, sender, bytes, count, MSG_DONTWAIT | MSG_NOSIGNAL, nullptr, 0);
    return static_cast<uint32_t>(std::max(sent, 0L));
  };
  for (long sent = 0; ring.unread() > 0;) {
    sent = ring.read(ring.unread(), false, send);
    if (sent < 0 || (sent == 0 && !patience.nap())) return false;
  }
  return true;
}

// Leaves the socket closed, with the ring's bytes and a reset behind them.
bool deliver(Socket& socket, channel::Reader& ring) {
  const int descriptor = socket.descriptor;
  socket.in.tcp.forget();
  socket.out.tcp.forget();
  keep_own_name(socket, descriptor);
  Patience patience(kLongest);
  const uint32_t all = ring.unread();
  kReceiveBuffer.grow_towards(descriptor, 4 * all);
  const int sender = reconnect(descriptor, patience);
  if (sender < 0) return false;
  bool is_whole = send_all(sender, ring, patience);
  set_option(sender, IPPROTO_TCP, TCP_NODELAY, 1);
  while (is_whole && queued_bytes(descriptor, FIONREAD) != all) is_whole = patience.nap();
  sys(SYS_close, sender);
  while (is_whole && tcp_state(descriptor) != TcpState::kClosed) is_whole = patience.nap();
  return is_whole;
}

}  // namespace

void refill(Socket& socket) {
  const int descriptor = socket.descriptor;
  if (!has_unread_in_ring(socket) || socket.has(Fact::kWasReset) || socket.has(Fact::kRingIsNonsense) ||
      tcp_state(descriptor) != TcpState::kClosed || queued_bytes(descriptor, FIONREAD) != 0 ||
      !socket.in.ring.collect())
    return;
  if (has_peer_closed(socket)) take_reset_for_fin(socket);
  const bool is_told_elsewhere =
      socket.has(Fact::kPeerHasClosed) || socket.has(Fact::kHasFailed) || socket.error.load() != 0;
  socket.forget(Fact::kPeerHasClosed);
  socket.note(Fact::kKernelHasEnded);
  set_lasting_mark(descriptor, wire::kRingsMark, 0, wire::kRingsMark.length);  // until it leaves its slot
  if (!deliver(socket, socket.in.ring)) return reset_connection(socket, descriptor);
  if (int error = 0; is_told_elsewhere) get_option(descriptor, SOL_SOCKET, SO_ERROR, error);
}

bool renew_reset(Socket& socket) {
  if (channel::Reader empty; socket.has(Fact::kWasReset) || held_error(socket) != ECONNRESET ||
                             tcp_state(socket.descriptor) != TcpState::kClosed || !deliver(socket, empty))
    return false;
  take_held_error(socket);
  return true;
}

void refill_between_calls(Socket& socket) {
  if (!has_unread_in_ring(socket)) return;
  if (const TurnsIfFree turns(socket, kMillisecond); turns) refill(socket);
  settle(socket);
}

}  // namespace nearwire::guest
