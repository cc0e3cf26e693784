#pragma once

#include "guest/socket.hpp"

namespace nearwire::guest {

// Has the agent put the socket's residue, if it has any, at the front of the kernel's receive queue, for code
// that cannot see a residue. Resets the connection if that fails. With process_lock, and no slot. It uses
// `descriptor` and none of the guest's own, so it works in the child of a vfork.
void hand_back(Socket& socket, int descriptor);

}  // namespace nearwire::guest
