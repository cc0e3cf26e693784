// When a socket last got ring bytes, for TCP_INFO.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// The time for `read_at`, which must be given it before each upkeep if the writer is under another kernel.
//
// Such a writer's stamp is by another clock, and says only whether bytes have come. So the time carries the
// low bits of the last stamp that was seen. Bytes that have come and gone since were read soon after the last
// upkeep, or by the slow path, which sets `read_at` itself.
inline int64_t last_arrival(const Socket& socket, const channel::Ring& incoming) {
  if (!socket.mapping->joins_two_kernels) return std::max(socket.read_at, rough_time_of(stamp_of(incoming)));
  constexpr int64_t kMarkBits = (1 << 20) - 1;
  const auto stamp = static_cast<int64_t>(incoming.stamp.load());
  if (stamp == 0 || ((stamp ^ socket.read_at) & kMarkBits) == 0) return socket.read_at;
  const uint64_t now = ticks_now();
  const int64_t seen_at = rough_time_of(has_unread(incoming) ? now : socket.kernel_news.last_upkeep(now));
  return (std::max(socket.read_at, seen_at) & ~kMarkBits) | (stamp & kMarkBits);
}

}  // namespace nearwire::guest
