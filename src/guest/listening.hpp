// Listening sockets.
#pragma once

#include "guest/socket.hpp"

namespace nearwire::guest {

// Inside the guest, with no lock held.

long listen_on(Socket& socket, const Call& call);

// Before an accept. A thread asleep there reads no notices, so its process would keep sealed channels mapped
// for good. While there are channels, this waits for the connection instead. Returns 0, or the call's result.
long await_connection(Socket& listener, const Call& call);

}  // namespace nearwire::guest
