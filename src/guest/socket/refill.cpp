#include "guest/socket/refill.hpp"

#include <sys/ioctl.h>

#include "guest/socket/buffer_size.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/patience.hpp"
#include "guest/socket/peers_death.hpp"
#include "guest/socket/resetting.hpp"
#include "guest/socket/tcp_state.hpp"
#include "guest/sys/marks.hpp"
#include "guest/sys/standard_numbers.hpp"
#include "protocol/wire/refill.hpp"

namespace nearwire::guest {
namespace {

struct RefillingKernel {
  static long call(long number, auto... arguments) { return sys(number, arguments...); }
  static long open(long number, auto... arguments) { return open_own(number, arguments...); }
  bool nap() { return patience.nap(); }

  Patience patience{wire::kLongestRefillMs * kMillisecond};
};

// A process without privileges may set no more than net.core.rmem_max. But the kernel's own tuning goes up to
// net.ipv4.tcp_rmem, and makes room for twice a low mark at once.
void widen_for(int descriptor, uint32_t bytes) {
  int locks = 0;
  int low_mark = 0;
  if (kReceiveBuffer.grow_towards(descriptor, 4 * bytes) >= 4 * bytes ||
      !get_option(descriptor, SOL_SOCKET, SO_BUF_LOCK, locks) ||
      !get_option(descriptor, SOL_SOCKET, SO_RCVLOWAT, low_mark))
    return;
  set_option(descriptor, SOL_SOCKET, SO_BUF_LOCK, locks & ~kReceiveBuffer.lock);
  set_option(descriptor, SOL_SOCKET, SO_RCVLOWAT, 2 * bytes);
  set_option(descriptor, SOL_SOCKET, SO_RCVLOWAT, low_mark);
  set_option(descriptor, SOL_SOCKET, SO_BUF_LOCK, locks);
}

// Tries it with other sockets. Within one kernel a handshake is over when the call returns.
bool can_be_refilled(int descriptor, uint32_t bytes) {
  sockaddr_in6 name{};
  socklen_t size = sizeof name;
  sys(SYS_getsockname, descriptor, &name, &size);
  name.sin6_port = 0;  // in the same place for IPv4
  const auto open = [&] {
    return static_cast<int>(
        open_own(SYS_socket, name.sin6_family, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  };
  const int listener = open();
  const int dialler = open();
  const OnExit closed([=] { sys(SYS_close, listener), sys(SYS_close, dialler); });
  if (set_option(dialler, IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_OFF_NO_WP)) return true;  // it is privileged
  widen_for(descriptor, bytes);
  if (kReceiveBuffer.size(descriptor) / 2 < bytes || sys(SYS_bind, listener, &name, size) != 0 ||
      sys(SYS_listen, listener, 1) != 0 || sys(SYS_getsockname, listener, &name, &size) != 0)
    return false;
  sys(SYS_connect, dialler, &name, size);
  pollfd answer{listener, POLLIN, 0};
  return sys(SYS_poll, &answer, 1, 20) > 0;
}

bool deliver(Socket& socket, channel::Reader& ring) {
  const int descriptor = socket.descriptor;
  socket.in.tcp.forget();
  socket.out.tcp.forget();
  keep_own_name(socket, descriptor);
  widen_for(descriptor, ring.unread());
  return wire::Refill(descriptor, RefillingKernel()).deliver(ring.unread(), [&](int sender, uint32_t left) {
    return ring.read(left, false, [sender](const unsigned char* bytes, uint32_t count) {
      const long sent = sys(SYS_sendto, sender, bytes, count, MSG_DONTWAIT | MSG_NOSIGNAL, nullptr, 0);
      return static_cast<uint32_t>(std::max(sent, 0L));
    });
  });
}

}  // namespace

// A recall freezes the ring before it sends, so the ring is looked at last.
bool has_bytes_round_ring(const Socket& socket) {
  return queued_bytes(socket.descriptor, FIONREAD) != 0 && has_unread_in_ring(socket);
}

void refill(Socket& socket) {
  const int descriptor = socket.descriptor;
  // A refill that fails drops what the kernel has queued.
  if (recalled_bytes_missing(socket) == 0 || queued_bytes(descriptor, FIONREAD) == 0 ||
      (has_lost_recalled_bytes(socket) && can_be_refilled(descriptor, unread_in(socket.in.ring.ring()))))
    thaw_for_refill(socket);
  if (!has_unread_in_ring(socket) || socket.has(Fact::kWasReset) || socket.has(Fact::kRingIsNonsense)) return;
  const TcpState state = tcp_state(descriptor);
  if (has_bytes_round_ring(socket) ||
      (state != TcpState::kClosed && peers_stream_has_ended(state) && has_unread_in_ring(socket))) {
    socket.note(Fact::kRingIsNonsense);
    return reset_connection(socket, descriptor);
  }
  if (state != TcpState::kClosed || !socket.in.ring.collect()) return;
  if (has_peer_closed(socket)) take_reset_for_fin(socket);
  const bool is_told_elsewhere =
      socket.has(Fact::kPeerHasClosed) || socket.has(Fact::kHasFailed) || socket.error.load() != 0;
  socket.forget(Fact::kPeerHasClosed);
  socket.note(Fact::kKernelHasEnded);
  set_lasting_mark(descriptor, wire::kRingsMark, 0, wire::kRingsMark.length);  // until it leaves its slot
  // The agent may remove that one meanwhile.
  change_lock(descriptor, F_SETLK, F_RDLCK, wire::kRingsMark);
  const OnExit unmarked([descriptor] { remove_process_marks(descriptor, wire::kRingsMark); });
  if (!deliver(socket, socket.in.ring)) return reset_connection(socket, descriptor);
  if (!is_told_elsewhere) return;
  if (held_error(socket) == ECONNRESET) return void(take_held_error(socket));  // the kernel has it again
  int error = 0;
  get_option(descriptor, SOL_SOCKET, SO_ERROR, error);
  take_unread_reset(descriptor);  // a departure's note of the same reset
}

bool renew_reset(Socket& socket) {
  if (channel::Reader empty; socket.has(Fact::kWasReset) || held_error(socket) != ECONNRESET ||
                             tcp_state(socket.descriptor) != TcpState::kClosed || !deliver(socket, empty))
    return false;
  take_held_error(socket);
  return true;
}

void refill_between_calls(Socket& socket) {
  if (!has_unread_in_ring(socket) && recalled_bytes_missing(socket) == 0) return;
  if (const TurnsIfFree turns(socket, kMillisecond); turns) refill(socket);
  settle(socket);
}

}  // namespace nearwire::guest
