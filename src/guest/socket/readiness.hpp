// What a socket's ring adds to the kernel's answer to poll, select and epoll.
//
// Nothing here waits for a turn or takes a lock, so the caller may hold any.
#pragma once

#include "guest/socket/guard.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/leaving.hpp"

namespace nearwire::guest {

using channel::has_unread;

inline constexpr uint32_t kReadable = POLLIN | POLLRDNORM;
inline constexpr uint32_t kWritable = POLLOUT | POLLWRNORM;
inline constexpr uint32_t kAlwaysReported = POLLERR | POLLHUP;

inline bool kernel_tells_all(const Socket& socket) {
  return socket.path == Path::kDirect;
}

inline bool writes_to_ring(const Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  return slot != nullptr && is_running(socket.outgoing(*slot));
}

// A running ring may be full, or its pool empty. So a write is sure to succeed only if the kernel has room
// too.
inline bool is_surely_writable(const Socket& socket) {
  return writes_to_ring(socket) && socket.out.kernel_has_room.load();
}

// Whether the rings alone tell which of `wanted` hold.
inline bool rings_tell_all(const Socket& socket, channel::Slot& slot, uint32_t wanted) {
  const channel::Ring& outgoing = socket.outgoing(slot);
  if (may_call_unseen && has_unread(socket.incoming(slot)) && is_surely_closed_unseen(socket)) return false;
  return socket.path == Path::kRing && is_running(socket.incoming(slot)) &&
         !socket.kernel_news.is_set_for_waits() &&
         ((wanted & kWritable) != 0 ? is_running(outgoing) && socket.out.kernel_has_room.load()
                                    : !channel::Tail{outgoing.tail.load()}.sealed());
}

inline uint32_t ring_events(Socket& socket, channel::Slot& slot) {
  return (has_unread(socket.incoming(slot)) ? kReadable : 0) | kWritable;
}

// The position after the last byte that has come by ring. It keeps its value when the slot has gone.
inline uint32_t ring_arrivals(const Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  return slot != nullptr ? channel::Tail{socket.incoming(*slot).tail.load()}.written()
                         : socket.in.ring.collected();
}

// Whether a read would find bytes that the kernel does not have.
bool has_buffered(Socket& socket);
// The whole mask, given the one that the kernel has just reported.
uint32_t amend_events(Socket& socket, uint32_t from_kernel, uint32_t wanted);
// The whole mask, asking the kernel if need be.
uint32_t current_events(Socket& socket, uint32_t wanted);

}  // namespace nearwire::guest
