// The system call in which another process's thread sleeps.
#pragma once

#include "agent/processes/process.hpp"

namespace nearwire::agent {

// Whether the call could be interrupted and made again with no sign of that. A write, for one, would return a
// short count.
bool sleeps_in_repeatable_call(const Process& process, const Process& thread);

}  // namespace nearwire::agent
