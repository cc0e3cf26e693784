// pidfd_getfd, by which a socket changes hands without a call by its holder.
#pragma once

#include <cstdint>

#include "guest/sys/call.hpp"

namespace nearwire::guest {

// With no lock held. The agent ends the holder's rings, and gives the taker a copy of the unread bytes. The
// call fails with EBUSY if the socket has been on rings and no agent answers in time.
long take_descriptor(const Call& call);

// See SetHelp::end_holders_rings in wait/sharing.hpp.
int end_holders_rings_in_set(int set, uint32_t holder);

}  // namespace nearwire::guest
