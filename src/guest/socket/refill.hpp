// Moves a failed connection's last bytes from the ring into the reader's own socket, for a holder with no
// ring.
//
// Nobody can recall a killed writer's bytes. But that connection is over, so its socket is free for another.
// It dials a listener of the guest's, which sends those bytes and resets it. It is then closed as before, and
// every holder reads the bytes and then the end. See journal/bugs/killed_writers_bytes_miss_next_holder.md.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// With process_lock, both turns and the slot. It does nothing unless the kernel's socket is closed and the
// ring has bytes. If the kernel will not take them all, the connection fails visibly.
void refill(Socket& socket);
// The same for a caller with process_lock alone.
void refill_between_calls(Socket& socket);

// For a closed socket with no bytes, whose FIN would hide a held reset from its next holder. Puts that reset
// in the kernel's socket in the same way. False if it has not.
bool renew_reset(Socket& socket);

}  // namespace nearwire::guest
