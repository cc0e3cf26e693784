// Takes a TCP socket apart and puts it together again in place, with TCP_REPAIR. The caller is in the
// socket's network namespace, holds a Guard on its flow, and keeps the socket's other holders away.
#pragma once

#include "agent/repair/image.hpp"

namespace nearwire::sockets {

// Throws if the socket could not be rebuilt, and leaves it alone.
void check_rebuildable(int socket, const Flow& flow, bool is_failing);

// Whatever the socket holds is lost, so this can be made again after any of its steps. It changes the
// LaterSettings. Afterwards the socket is out of repair mode, and has been seen to have the image's
// addresses.
void rebuild(int socket, const Image& image);

// Once the Guard is lifted, asks the peer for an acknowledgement, which sets the send queue moving. A peer
// whose reset the Guard has dropped answers with another.
void probe_peer(int socket, const Image& image);

// After a failure, in whatever state the functions above, or a holder that meddled, left the socket. If it
// has another address than `local`, it is made useless.
void end_repair_mode(int socket, const Endpoint& local);

// Drops the connection, with a reset if the socket is still whole. Reads then fail.
void abandon(int socket);

}  // namespace nearwire::sockets
