// The bell of a channel between two kernels is an interrupt that the VM's agent holds, and falls silent if
// that dies. So whoever waits for such a bell also waits for the session's end, and the process then goes to
// TCP by itself.
#pragma once

#include "guest/link/mapping.hpp"
#include "guest/link/notices.hpp"

namespace nearwire::guest {

// FUTEX_PRIVATE_FLAG if the process's channels join two kernels. Only its own threads then wake a ring's
// futex, and the agent has the lookout do so. A shared futex in a device's memory costs far more.
[[gnu::visibility("hidden")]] inline constinit int ring_futex_flags = 0;

// For any channel, in any epoll set. With process_lock.
bool register_bell(int epoll, const Mapping& mapping);
void unregister_bell(int epoll, const Mapping& mapping);

// For a wait that has got Tag::kHangUp, and goes on to handle notices.
inline void note_hang_up() {
  post_notice(wire::Mailbox::kSessionStuck);
}
// The same for one that ends only if a ring changes. With no lock held.
void end_deaf_sleeps();

}  // namespace nearwire::guest
