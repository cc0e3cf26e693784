#include "guest/socket/keepalive.hpp"

#include <linux/tcp.h>

#include <algorithm>

#include "guest/socket/last_byte.hpp"
#include "guest/socket/leaving.hpp"

namespace nearwire::guest {
namespace {

// A peer that has answered since the last write would have acknowledged it, and then TCP probes too.
bool would_be_in_flight(const Socket& socket) {
  const channel::Ring& ring = socket.out.ring.ring();
  tcp_info info{};
  // A read in the kernel may be waiting for a page, with the lock that the question needs.
  if (!is_running(ring) || !has_unread(ring) ||
      __atomic_load_n(&socket.in.tcp.calls, __ATOMIC_RELAXED) != 0 ||
      !get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info))
    return false;
  if (needs_kernels_timer(socket)) return true;
  const int64_t written_at = std::max(socket.written_at, rough_time_of(stamp_of(ring)));
  return info.tcpi_probes != 0 && time_since(to_ticks(written_at)) < info.tcpi_last_ack_recv * kMillisecond;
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
    if (!socket.is(State::kRing) || !would_be_in_flight(socket)) continue;
    begin_draining(socket);
    resend_last_byte(socket);
    settle(socket);
  }
}

}  // namespace nearwire::guest
