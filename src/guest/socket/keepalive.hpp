// The kernel sends no keepalive while it has bytes in flight, but it knows nothing of those in a ring. So it
// would end a connection whose request waits for a paused VM. The agent tells a process when its reader
// stands still, and the process then puts a byte in flight. See
// journal/bugs/keepalive_ends_request_to_paused_peer.md.
#pragma once

#include "guest/link/mailbox.hpp"
#include "guest/socket/socket.hpp"

namespace nearwire::guest {

bool has_user_timeout(const Socket& socket);
// Ring bytes count as acknowledged, so TCP_USER_TIMEOUT too needs a byte in flight to notice a paused peer.
bool needs_kernels_timer(const Socket& socket);

// For a socket that may have keepalive or that timeout, with a slot and a turn.
inline void ask_to_hear_of_stalls(const Socket& socket) {
  Atomic<uint32_t>& wish = socket.mapping->shared->has_keepalive[socket.side];
  if (wish.load() == 0) wish.store(1);
}

// It ends a sleep on a ring. The child of a vfork leaves notices to its parent.
inline bool is_told_of_stall() {
  return (mailbox->notices.load() & wire::Mailbox::kStalls) != 0 && !front::this_thread().in_vfork;
}

// For Mailbox::kStalls, with process_lock.
void resend_to_silent_peers();
// For Mailbox::kBlocked, likewise. Once the channel is sealed it is too late, whatever options are set then.
void resend_to_blocked_peers();
// With process_lock too. The socket is about to leave its slot, after which it could resend nothing.
void resend_before_new_holder(Socket& socket);

}  // namespace nearwire::guest
