// Descriptors that go through Unix sockets, with SCM_RIGHTS. With no lock held.
//
// The sender cannot know who will receive a socket, so it hands that over first.
#pragma once

#include "guest/sys/call.hpp"

namespace nearwire::guest {

// For sendmsg and sendmmsg.
long send_rights(const Call& call);
// For recvmsg and recvmmsg.
long receive_rights(const Call& call);

// If the descriptor is an epoll set, the guest forgets it, and all that it watches stays on TCP. The caller
// then pays the hand-overs that this owes.
void give_set_to_kernel(int descriptor);

}  // namespace nearwire::guest
