// Calls after which a process, or one of its threads, may be unable to do what rings need. With no lock held.
// guest.hpp has `keep_process_on_tcp`, for those after which the guest cannot see every use of a socket.
#pragma once

#include "guest/sys/call.hpp"

namespace nearwire::guest {

// unshare, setns and landlock_restrict_self.
long confine(const Call& call);
// setuid and its like, capset and prctl: whatever may change who can read whose memory.
long change_rights(const Call& call);
// mlockall.
long lock_all_memory(const Call& call);
// setrlimit and prlimit.
long limit_resource(const Call& call);

// The calling thread is about to get a descriptor table of its own.
void before_table_parts();

}  // namespace nearwire::guest
