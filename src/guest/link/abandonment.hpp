// An agent that is stopped cannot know whether another will start, so it leaves the rings running. If none
// does, nobody would keep firewalls informed or recall an idle writer's bytes. So the process then goes to
// TCP by itself.
#pragma once

#include "guest/link/mailbox.hpp"
#include "guest/link/notices.hpp"
#include "guest/sys/deadline.hpp"

namespace nearwire::guest {

// A part of the upkeep. If it is true, the notices must be handled before a ring is used. The time counts
// from the stop, so a process that has been idle for that long writes nothing more to a ring.
// It also comes before any notices, since a process whose peer has left first has no upkeep any more.
inline bool leave_if_abandoned() {
  uint32_t seconds = mailbox->seconds_to_leave.load();
  if (seconds == 0) [[likely]]
    return false;
  if (__builtin_ia32_rdtsc() < mailbox->stopped_at.load() + to_ticks(seconds * kSecond)) return false;
  post_notice(wire::Mailbox::kSessionStuck);
  mailbox->seconds_to_leave.compare_exchange(seconds, 0);
  return true;
}

}  // namespace nearwire::guest
