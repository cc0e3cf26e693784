#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// Apart from its slot.
bool knows_more_than_kernel(const Socket& socket);

// Has the agent put the socket's residue at the front of the kernel's receive queue, and its pending error
// behind, for code that can see neither. Resets the connection if that fails. With process_lock, and no slot.
// It uses `descriptor` and none of the guest's own, so it works in the child of a vfork.
void hand_back(Socket& socket, int descriptor);

// After a vfork. Gives up the locks of a child that was killed while it waited for one.
void release_killed_childs_locks();

}  // namespace nearwire::guest
