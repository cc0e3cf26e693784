// The reader's side of a recall (protocol/channel/recall.hpp).
//
// A reader keeps a recalled byte until its own kernel has it. A reset drops whatever the writer's kernel had
// yet to deliver, and the reader then takes those bytes from the ring after all. `Flow::recalled` says how
// far it is:
//
//   From             To        When
//   kAwaited         kKept     the run is over, as far as this end will see, and the kernel lacks some bytes
//   kKept            kAwaited  the kernel has them all. Their records are freed, and the ring may open again
//   kAwaited, kKept  kThawed   the kernel's socket has closed
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// These need the receiving turn.

// With a slot. Frees a frozen ring's bytes if the kernel has them. False if the ring is still frozen.
bool pass_recalled(Socket& socket);
// True if a frozen ring is now to be read in place. It takes back the bytes that the kernel still has queued.
bool thaw_ring(Socket& socket);
// The same before a refill, which would drop that queue, so even if the socket has other holders.
void thaw_for_refill(Socket& socket);

// The rest need no lock.

// How many of a frozen ring's bytes the kernel is not known to have got.
uint32_t recalled_bytes_missing(const Socket& socket);
// Whether some will never come, so that only the ring has them.
bool has_lost_recalled_bytes(const Socket& socket);
// Whether bytes have left the ring, and no read has looked for them in the kernel's queue yet.
bool is_being_recalled(const Socket& socket);
// For a call that would miss bytes that the program may have seen. Unless it may block, it waits only a
// moment.
void await_recalled_bytes(const Socket& socket, bool may_block = false);

}  // namespace nearwire::guest
