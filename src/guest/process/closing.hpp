// The calls that copy and close descriptors. With no lock held.
#pragma once

#include "guest/sys/call.hpp"

namespace nearwire::guest {

long duplicate(const Call& call);  // dup, dup2, dup3 and F_DUPFD
long close_descriptor(const Call& call);
long close_descriptors(const Call& call);  // close_range
// For a descriptor that will be closed where the guest cannot see. A socket must be on TCP for good.
void forget_descriptor(int descriptor);

}  // namespace nearwire::guest
