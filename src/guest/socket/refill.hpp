// The reader's own refill (protocol/wire/refill.hpp).
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// With the receiving turn. Whether the kernel has bytes while the ring has unread ones. A holder outside
// Nearwire has then written them, and their place in the stream is unknown.
bool has_bytes_round_ring(const Socket& socket);

// With process_lock, both turns and the slot. It does nothing unless the ring has bytes that no recall can
// bring. If the kernel will not take them all, or something has passed them, the connection fails visibly.
void refill(Socket& socket);
// The same for a caller with process_lock alone.
void refill_between_calls(Socket& socket);

// For a closed socket with no bytes, whose FIN would hide a held reset from its next holder. Puts that reset
// in the kernel's socket in the same way. False if it has not.
bool renew_reset(Socket& socket);

}  // namespace nearwire::guest
