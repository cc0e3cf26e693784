// Listening sockets.
#pragma once

#include "guest/socket.hpp"

namespace nearwire::guest {

// Another thread can make a channel while this one sleeps.
inline bool may_have_channels() {
  return !live_mappings.empty() || *channel::single_threaded == 0;
}

// Inside the guest, with no lock held.

long listen_on(Socket& socket, const Call& call);

// Before an accept. A thread asleep there reads no notices, so its process would keep sealed channels mapped
// for good. While there may be channels, this waits for the connection instead. Returns 0, or the call's
// result.
long await_connection(Socket& listener, const Call& call);

}  // namespace nearwire::guest
