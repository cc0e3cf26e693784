// Ring bytes pass the kernel's socket by. So nothing would ask it for an error, its buffers would not grow,
// and it would take the connection for idle. A read or write on rings makes up for that, if none has for
// kHearing.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// `now` is from `ticks_now`.
inline bool is_upkeep_due(const Socket& socket, uint64_t now) {
  return !socket.kernel_news.was_upkept_lately(now);
}

inline void make_upkeep_due(Socket& socket, uint64_t now) {
  socket.kernel_news.note_upkeep(now - to_ticks(kHearing));
}

// Ring bytes count as acknowledged, so TCP_USER_TIMEOUT needs bytes in flight to notice a paused peer. The
// agent recalls a ring that stands still, and this lets a write do so sooner.
bool needs_kernels_timer(const Socket& socket);

// With a slot and the turn `held`. True if the kernel or the socket has news, and then the caller must handle
// the notices before it uses a ring.
[[gnu::cold]] bool keep_up(Socket& socket, TurnLock& held);

// The same if it is due, with no lock held.
void keep_up_if_due(Socket& socket, TurnLock& turn);

}  // namespace nearwire::guest
