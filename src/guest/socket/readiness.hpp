// What a socket's ring and residue add to the kernel's answer to poll, select and epoll.
#pragma once

#include "guest/socket/pacing.hpp"

namespace nearwire::guest {

inline constexpr uint32_t kReadable = POLLIN | POLLRDNORM;
inline constexpr uint32_t kWritable = POLLOUT | POLLWRNORM;
inline constexpr uint32_t kAlwaysReported = POLLERR | POLLHUP;

// These need no lock. They believe the shared words, which can mislead only about this one connection.

using channel::has_unread;

inline bool writes_to_ring(const Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  return slot != nullptr && is_running(socket.outgoing(*slot));
}

// Whether the rings alone tell which of `wanted` hold.
inline bool rings_tell_all(const Socket& socket, channel::Slot& slot, uint32_t wanted) {
  const channel::Ring& outgoing = socket.outgoing(slot);
  return is_running(socket.incoming(slot)) && !socket.kernel_has_news.load() && socket.error.load() == 0 &&
         ((wanted & kWritable) != 0 ? is_running(outgoing) : !channel::Tail{outgoing.tail.load()}.sealed());
}

inline uint32_t ring_events(Socket& socket, channel::Slot& slot) {
  return (has_unread(socket.incoming(slot)) ? kReadable : 0) | (is_throttled(socket) ? 0 : kWritable);
}

// These take the receiving lock if there is a residue.

bool has_buffered(Socket& socket);
// The whole mask, given the one that the kernel has just reported.
uint32_t amend_events(Socket& socket, uint32_t from_kernel, uint32_t wanted);
// The whole mask, asking the kernel if need be.
uint32_t current_events(Socket& socket, uint32_t wanted);

}  // namespace nearwire::guest
