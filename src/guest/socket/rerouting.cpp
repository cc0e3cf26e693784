#include "guest/socket/rerouting.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "guest/link/mailbox.hpp"
#include "guest/socket/joining.hpp"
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
  tcp_info info{};
  if (!get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info) ||
      static_cast<uint32_t>(info.tcpi_bytes_received) != socket.flow.rerouting.taken_origin + tcp.bytes ||
      has_bytes_or_end(socket.descriptor)) {
    return false;
  }
  return tcp.is_confirmed = !is_in_map(socket.descriptor) || give_up_rings(socket);
}

bool confirm_sent(Socket& socket) {
  TcpCount& tcp = socket.out.tcp;
  if (tcp.is_confirmed) return true;
  const auto queue = look_at_queue(socket.descriptor, SIOCOUTQ, &tcp_info::tcpi_bytes_acked);
  if (!queue) return false;
  const bool adds_up = sequence_sent(*queue) == socket.flow.rerouting.sent_origin + tcp.bytes;
  return tcp.is_confirmed = (adds_up && !is_in_map(socket.descriptor)) || give_up_rings(socket);
}

void look_for_map(Socket& socket) {
  if (is_in_map(socket.descriptor)) give_up_rings(socket);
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
