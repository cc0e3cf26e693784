// A peer that is killed in a run sends one reset, which may be lost. The agent draws it again, but only while
// the socket has its slot and the process its session.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// With a slot. If the peer's socket is gone and this one is still open, it turns keepalives on, which go with
// the socket wherever it goes. The first leaves the agent its time, since a reset that answers one is an
// error.
void keep_asking_dead_peer(const Socket& socket);

}  // namespace nearwire::guest
