#pragma once

namespace nearwire::base {

// Gives the calling process, and the threads that it starts later, a niceness that holds against the programs
// of other sessions too. It leaves its own session for that, so it must not lead a process group.
void take_precedence(int niceness);

}  // namespace nearwire::base
