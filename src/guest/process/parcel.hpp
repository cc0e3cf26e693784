// A parcel is a memfd with all that the guest knows of a socket and the kernel does not: its saved bytes, a
// held error, and why it must stay on TCP. It carries them to another program in a wrapper (wrapper.hpp).
//
// The reader may be a later release than the writer, if the library was upgraded meanwhile. So a release may
// only add to the end of the header.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// With no lock held.

// Both are descriptors. The second may be of any file, or closed.
// Returns a new descriptor that closes on exec, or -1. The socket stays as it is.
int make_parcel(Socket& socket);
// For a socket that the guest has just begun to follow. False if there is no memory, and the caller must
// then keep the program from the socket.
[[nodiscard]] bool open_parcel(Socket& socket, int parcel, int proof_pipe);

// The same for a file that holds only unread bytes, which no holder may have saved yet.
[[nodiscard]] bool take_unread_from(Socket& socket, int file, const HeldOptions& programs);

}  // namespace nearwire::guest
