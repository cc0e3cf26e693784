// Calls that came round the guest, and that the kernel's hook has turned back (socket/guard.hpp).
#pragma once

#include "guest/sys/call.hpp"

namespace nearwire::guest {

// Before such a call is dispatched. Each one costs several of TCP's, so its socket's rings end.
void before_unseen_call(const Call& call);

// Whether the kernel would give it a wrong result. It takes no lock.
bool would_skip_bytes(const Call& call);

// A child whose birth was not seen cannot end its parent's runs, and its next program's writes would
// overtake their bytes. This makes its descriptors of such sockets fail. It takes no lock, and writes to no
// shared memory.
void spoil_sockets_of_unseen_child();

}  // namespace nearwire::guest
