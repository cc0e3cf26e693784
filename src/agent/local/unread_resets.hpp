// The agent's half of protocol/wire/unread_reset.hpp.
#pragma once

#include <sys/types.h>

#include <set>

namespace nearwire::agent {

// Looks at every socket of these processes, and takes no error and no byte. It may stall. Returns one of
// them that holds a TCP socket, or 0.
pid_t flag_unread_resets(const std::set<pid_t>& processes);

}  // namespace nearwire::agent
