// Descriptors that go through Unix sockets, with SCM_RIGHTS.
#pragma once

#include "guest/guest.hpp"

namespace nearwire::guest {

// For sendmsg and sendmmsg. Inside the guest, with no lock held. Leaves the call itself to the kernel.
long send_rights(const Call& call);
// For recvmsg and recvmmsg. Makes the call outside the guest.
long receive_rights(const Call& call);

}  // namespace nearwire::guest
