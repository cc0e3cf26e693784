// pidfd_getfd, by which a socket changes hands without a call by its holder.
#pragma once

#include "guest/sys/call.hpp"

namespace nearwire::guest {

// With no lock held. The agent ends the holder's rings. The call fails with EBUSY if the holder has a slot
// and no agent acts in time.
long take_descriptor(const Call& call);

}  // namespace nearwire::guest
