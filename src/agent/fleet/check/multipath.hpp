// An MPTCP socket outlives its last subflow by a minute, and sock_diag cannot reset it. So the agent borrows
// the socket from its program, shuts it for writing, and disconnects it once all that had arrived is read.
#pragma once

#include <cstdint>
#include <set>

namespace nearwire::fleet {

// `inodes` are those of subflows that have been reset. The work is done on a thread of its own, since it
// waits for programs. A socket that has another subflow is left alone.
void end_multipath_sockets(int netns, std::set<uint32_t> inodes);

}  // namespace nearwire::fleet
