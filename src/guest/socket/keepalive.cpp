#include "guest/socket/keepalive.hpp"

#include <linux/tcp.h>

#include <algorithm>

#include "guest/socket/last_byte.hpp"
#include "guest/socket/leaving.hpp"

namespace nearwire::guest {
namespace {

// A peer that has answered since the last write would have acknowledged it, and then TCP probes too.
bool is_written_since_answer(const Socket& socket, const tcp_info& info) {
  const int64_t written_at = std::max(socket.written_at, rough_time_of(stamp_of(socket.out.ring.ring())));
  return time_since(to_ticks(written_at)) < info.tcpi_last_ack_recv * kMillisecond;
}

bool would_be_in_flight(const Socket& socket) {
  const channel::Ring& ring = socket.out.ring.ring();
  tcp_info info{};
  // A read in the kernel may be waiting for a page, with the lock that the question needs.
  if (!is_running(ring) || !has_unread(ring) ||
      __atomic_load_n(&socket.in.tcp.calls, __ATOMIC_RELAXED) != 0 ||
      !get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info))
    return false;
  if (needs_kernels_timer(socket)) return true;
  return info.tcpi_probes != 0 && is_written_since_answer(socket, info);
}

bool would_be_in_flight_to_blocked_peer(const Socket& socket) {
  const channel::Ring& ring = socket.out.ring.ring();
  tcp_info info{};
  return slot_is_spent(socket) && has_unread(ring) &&
         __atomic_load_n(&socket.in.tcp.calls, __ATOMIC_RELAXED) == 0 &&
         get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info) &&
         (has_user_timeout(socket) || is_written_since_answer(socket, info));
}

// A reader that has yet to run looks like a paused one, and a resend makes it copy its bytes. So new bytes
// count only if the probes would end the connection soon.
bool would_be_probed_in_vain(const Socket& socket) {
  constexpr int kShortSeconds = 120;
  const channel::Ring& ring = socket.out.ring.ring();
  const auto option = [&](int level, int name) {
    int value = 0;
    return get_option(socket.descriptor, level, name, value) ? value : 0;
  };
  if (!is_running(ring) || !has_unread(ring) ||
      __atomic_load_n(&socket.in.tcp.calls, __ATOMIC_RELAXED) != 0 || option(SOL_SOCKET, SO_KEEPALIVE) == 0)
    return false;
  const int probing = option(IPPROTO_TCP, TCP_KEEPINTVL) * option(IPPROTO_TCP, TCP_KEEPCNT);
  return rough_now() - rough_time_of(stamp_of(ring)) > kSecond ||
         option(IPPROTO_TCP, TCP_KEEPIDLE) + probing < kShortSeconds;
}

void put_byte_in_flight(Socket& socket) {
  if (socket.is(State::kRing)) begin_draining(socket);
  resend_last_byte(socket);
  settle(socket);
}

}  // namespace

bool has_user_timeout(const Socket& socket) {
  int timeout = 0;
  return get_option(socket.descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, timeout) && timeout != 0;
}

bool needs_kernels_timer(const Socket& socket) {
  constexpr int64_t kOverdue = 100 * kMillisecond;
  channel::Slot* slot = socket.slot.load();
  if (slot == nullptr) return false;
  const channel::Ring& outgoing = socket.outgoing(*slot);
  return is_running(outgoing) && has_unread(outgoing) &&
         rough_now() - rough_time_of(stamp_of(outgoing)) > kOverdue && has_user_timeout(socket);
}

void resend_to_silent_peers() {
  for (Socket& socket : sockets) {
    if (socket.is(State::kRing) && would_be_in_flight(socket)) put_byte_in_flight(socket);
  }
}

void resend_to_blocked_peers() {
  for (Socket& socket : sockets) {
    if ((socket.is(State::kRing) || socket.is(State::kDraining)) &&
        would_be_in_flight_to_blocked_peer(socket))
      put_byte_in_flight(socket);
  }
}

void resend_before_new_holder(Socket& socket) {
  if (socket.is(State::kRing) && would_be_probed_in_vain(socket)) put_byte_in_flight(socket);
}

}  // namespace nearwire::guest
