// Brings back the connections that a migration took off their rings, without waiting for each to be used.
//
// A connection's first request after its VMs meet again would go over TCP. With thousands of connections that
// are each used every few seconds, that is much of the traffic. So a slot, which shows that a peer is here,
// prompts offers for the others to that address. One that then carries nothing is not prompted again.
//
// All of this needs process_lock.
#pragma once

#include "guest/socket/socket.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::guest {

void note_offered(const Socket& socket, const wire::Endpoint& remote);
void note_detached(const Socket& socket);
// Calls `offer` with a few sockets that were parted from `attached`'s peer, until it returns false.
void prompt_others(const Socket& attached, bool (*offer)(Socket&));

}  // namespace nearwire::guest
