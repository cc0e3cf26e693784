// pidfd_getfd, by which a socket changes hands without a call by its holder.
#pragma once

#include "guest/sys/call.hpp"

namespace nearwire::guest {

// With no lock held. The agent ends the holder's rings, and gives the taker a copy of the unread bytes. The
// call fails with EBUSY if the socket has been on rings and no agent answers in time.
long take_descriptor(const Call& call);

}  // namespace nearwire::guest
