// pidfd_getfd, by which a socket changes hands without a call by its holder.
#pragma once

#include "guest/guest.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::guest {

// Outside the guest. Fails with EBUSY if the holder has unread ring bytes, and makes no call for a second.
long take_descriptor(const Call& call);

// With process_lock.
void accept_taking(const wire::Taken& message);

}  // namespace nearwire::guest
