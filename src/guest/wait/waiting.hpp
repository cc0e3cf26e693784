// How a thread waits: a bounded spin where that has been paying, and then sleep.
#pragma once

#include "guest/link/spin.hpp"
#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// A reader that has had nothing for this long sleeps in the kernel. It is the longest that a sleeper can miss
// an error of which neither the peer nor the agent knows.
inline constexpr int64_t kIdle = 500 * kMillisecond;

inline bool core_is_busy(int64_t /*now*/) {
  return false;
}

// While rings keep a loop busy or spinning, the kernel's events wait no longer than this.
inline bool is_time_to_ask_kernel(int64_t asked_at) {
  return rough_now() - asked_at >= 100 * kMicrosecond;
}

// Sleeps on the socket's futex for at most `timeout`, unless `is_over()` once the peer can see the sleeper.
// False if the time ran out. The peer, the agent and this process all wake it for whatever they do.
template <typename IsOver>
bool sleep_on(const Socket& socket, channel::Slot& slot, int64_t timeout, IsOver&& is_over) {
  socket.mapping->view.spare.release(*socket.mapping->shared);
  channel::Ring& incoming = socket.incoming(slot);
  incoming.sleeping.store(1);
  if (is_over()) return true;
  const timespec limit = to_timespec(timeout);
  return front::block(call_of(SYS_futex, &incoming.sleeping, FUTEX_WAIT, 1, &limit)) != -ETIMEDOUT;
}

}  // namespace nearwire::guest
