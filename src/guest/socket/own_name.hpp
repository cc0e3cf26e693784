// The guest can only reset a connection by disconnecting it, which clears an address that the program did not
// bind. A reset from the peer does not, so the guest answers getsockname itself from then on.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// With process_lock, before the disconnect.
void keep_own_name(Socket& socket, int descriptor);

// getsockname.
long get_own_name(Socket& socket, const Call& call);

}  // namespace nearwire::guest
