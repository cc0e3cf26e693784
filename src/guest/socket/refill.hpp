// The reader's own refill (protocol/wire/refill.hpp).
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
