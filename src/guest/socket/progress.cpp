#include "guest/socket/progress.hpp"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/tcp.h>

#include "guest/socket/buffer_size.hpp"
#include "guest/socket/room.hpp"

namespace nearwire::guest {

void show_progress(Socket& socket) {
  constexpr int64_t kBetweenSigns = kLongWaitForRoom / 4;
  const int64_t now = rough_now();
  if (now - socket.flow.shown_at < kBetweenSigns ||
      socket.in.ring.ring().tcp_sent.load() == socket.in.tcp.bytes + 1)
    return;
  socket.flow.shown_at = now;
  notify_peer(socket);
}

bool has_early_room(const Socket& socket) {
  constexpr uint32_t kLargestPacket = 64 << 10;
  const int64_t refused_at = socket.flow.refused_at.load();
  if (!socket.is(State::kRing) || socket.out.kernel_has_room.load() || refused_at == 0 ||
      rough_now() - refused_at < kLongWaitForRoom) {
    return false;
  }
  uint32_t memory[SK_MEMINFO_WMEM_QUEUED + 1] = {};
  get_option(socket.descriptor, SOL_SOCKET, SO_MEMINFO, memory);
  const uint64_t size = memory[SK_MEMINFO_SNDBUF];
  const uint64_t used = memory[SK_MEMINFO_WMEM_QUEUED];
  // Below two thirds, the kernel's answer stands. It also wants under half of its limit on unsent bytes.
  return 3 * used > 2 * size && used + kLargestPacket <= size && !kSendBuffer.is_locked(socket.descriptor) &&
         queued_bytes(socket.descriptor, SIOCOUTQNSD) < most_unsent(socket.descriptor) / 2;
}

}  // namespace nearwire::guest
