// Takes a TCP socket apart and puts it together again in place, with TCP_REPAIR. The caller is in the
// socket's network namespace, holds a Guard on its flow, and keeps the socket's other holders away.
#pragma once

#include "agent/repair/image.hpp"

namespace nearwire::sockets {

// Throws if the socket could not be rebuilt, and leaves it alone.
void check_rebuildable(int socket, const Flow& flow, bool is_failing);

// Whatever the socket holds is lost, so this can be made again after any of its steps. It changes the
// LaterSettings. Afterwards the socket is out of repair mode, and has been seen to have the image's
// addresses. It calls `leave_maps` if a hook puts the socket in a BPF map, and cannot be made again until
// that has returned.
void rebuild(int socket, const Image& image, const std::function<void()>& leave_maps);

// After a failure, in whatever state the functions above, or a holder that meddled, left the socket. If it
// has another address than `local`, it is made useless.
void end_repair_mode(int socket, const Endpoint& local);

// Drops the connection, with a reset if the socket is still whole. Reads then fail.
void abandon(int socket);

}  // namespace nearwire::sockets
