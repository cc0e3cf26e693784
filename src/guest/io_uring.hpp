// Lets a process that has an io_uring keep its other sockets on rings.
//
// The kernel acts on a submission only inside io_uring_enter, so the guest reads the submissions first,
// through the program's own mappings of the queue. A socket that one names is pinned to TCP. A change to an
// epoll set is made by the guest, and the submission is turned into one that does nothing.
//
// Every socket of the process is pinned if the guest cannot tell what is named: for an io_uring that it did
// not see being set up, one that a kernel thread polls, a message on a Unix socket, or an operation that is
// not listed as harmless.
#pragma once

#include "guest/sys/call.hpp"

namespace nearwire::guest {

long set_up_io_uring(const Call& call);
long enter_io_uring(const Call& call);
long register_with_io_uring(const Call& call);

// After the program has made a shared mapping of any file.
void note_shared_mapping(int descriptor, long offset, long address);

}  // namespace nearwire::guest
