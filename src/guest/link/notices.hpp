// A notice is a bit in the mailbox that says that something needs the guest's attention. No thread waits for
// notices: each call looks for them first, and a long call looks again between its steps.
//
// Acting on a notice involves sockets, epoll sets and the process, which all lie above this folder. So the
// handler is theirs (process/notices.hpp), and is installed when the guest starts.
#pragma once

#include "guest/link/mailbox.hpp"

namespace nearwire::guest {

[[gnu::visibility("hidden")]] inline void (*notice_handler)();

// With no lock held. Any socket may have taken or left a slot by the time this returns.
inline void handle_agent_notices() {
  if (mailbox->notices.load() != 0) notice_handler();
}

// Leaves one of the guest's own notices for the next call. Needs no lock.
inline void post_notice(uint32_t notice) {
  mailbox->notices.fetch_or(notice);
}

}  // namespace nearwire::guest
