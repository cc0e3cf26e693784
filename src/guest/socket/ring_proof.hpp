// How a holder with no slot learns that the bytes in the writer's ring are safe, when no byte of its own can
// follow them (lost_bytes.hpp). It keeps a pipe that refers to the slot's two tenancies. Reading that gives
// their present state, and unlike a mapping it cannot be made to reach any other part of the channel.
//
// Where the pipe cannot be had or kept, the socket just stays in doubt. All of this needs process_lock.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// For a socket with a slot, just before a fork. The parent closes it afterwards.
void open_proof_pipe(Socket& socket);
// For a wrapper. Returns a new descriptor, or a negative number if there is no need or no room.
int proof_pipe_for_heir(const Socket& socket);
// It answers only a few times, among all the holders.
bool pipe_has_proof(const Socket& socket);
void close_proof_pipe(Socket& socket);

}  // namespace nearwire::guest
