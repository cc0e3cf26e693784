// A `syscall` that the guest has not redirected may close or replace a descriptor, whose word then stays in
// the table. The next file with that number must not get the old connection's rings. With no lock held.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// For each number that the kernel gives the program, before anything else is done with it.
void note_new_number(long descriptor);

// For a number that may or may not be a new descriptor.
void forget_if_closed(long descriptor);

// Before a slow call on a socket. A number can also change with no call that the guest sees, so this asks the
// kernel now and then while it lacks some of the bytes. True if the socket has been forgotten.
bool forget_if_closed_lately(Socket& socket, long descriptor);

// In the handler of the hook's signal, before the program's next instruction. Compares all of the process's
// descriptors with the table.
void follow_unseen_changes(Thread& thread);

}  // namespace nearwire::guest
