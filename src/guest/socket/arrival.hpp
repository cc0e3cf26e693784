// When a socket last got ring bytes, for TCP_INFO, and when its peer ended, for the order of events.
#pragma once

#include "guest/socket/peers_death.hpp"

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

// The stamp of an end leaves out so many of the counter's bits. It comes round after about half an hour.
inline constexpr int kEndStampShift = 10;

// With a slot, before a FIN that the program means to send, or leaves to another holder.
inline void stamp_end(const Socket& socket) {
  if (socket.slot.load() == nullptr) return;
  channel::End& own = own_end(socket);
  own.ended_at.store_release(static_cast<uint32_t>(to_counter(ticks_now()) >> kEndStampShift));
  own.has_ended.store(1);
}

inline constexpr uint64_t kUnstampedEnd = UINT64_MAX;

// The tick at which the peer did so or died, rounded up. Without a ticket, a death counts from when the agent
// heard of it. kUnstampedEnd if it is only known to have been killed, or else 0.
inline uint64_t time_of_peers_end(const Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  if (slot == nullptr) return socket.peer_ended_at;
  if (!channel::Tail{socket.incoming(*slot).tail.load()}.sealed() || socket.mapping->joins_two_kernels)
    return 0;
  const channel::End& peers = peers_end(socket);
  if (peers.has_ended.load() == 0) {
    if (!socket.mapping->peer_in(socket.slot_index).has_died()) return 0;
    if (const uint64_t exact = time_of_kernels_end(socket)) return exact;
    if (peers.ended_at.load() == 0) return kUnstampedEnd;
  }
  const uint32_t stamp = peers.ended_at.load();
  const uint64_t soon = (to_counter(ticks_now()) >> kEndStampShift) + 1;
  return from_counter((soon + 1 - static_cast<uint32_t>(soon - stamp)) << kEndStampShift);
}

}  // namespace nearwire::guest
