// The short ring paths, for a descriptor whose word says Path::kRing. The front end calls them with signals
// held, once it has found no notices. Each does the whole call, or does nothing and returns kSlowPath.
//
// They take no reference to the socket. A call takes its direction's turn, and then reads the word again:
// whoever closes a socket or changes its state rewrites the word first, and takes the turns afterwards.
#pragma once

#include <sys/uio.h>

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// `flags` are those of send and recv, and 0 for read and write.
long ring_send(Socket& socket, int descriptor, const void* bytes, size_t size, int flags);
long ring_receive(Socket& socket, int descriptor, void* bytes, size_t size, int flags);
long ring_send_vector(Socket& socket, int descriptor, const iovec* segments, size_t count, int flags);
long ring_receive_vector(Socket& socket, int descriptor, const iovec* segments, size_t count, int flags);
long ring_send_message(Socket& socket, int descriptor, const msghdr* message, int flags);
long ring_receive_message(Socket& socket, int descriptor, msghdr* message, int flags);

}  // namespace nearwire::guest
