// Sockets that go through exec.
//
// A socket that closes on exec keeps its rings, if another process runs them. One that survives changes hands
// (socket/holders.hpp), and is handed over, since nothing can tell for sure what code will read it first.
#pragma once

#include "guest/sys/call.hpp"

namespace nearwire::guest {

// With no lock held.

// Stands in for execve and execveat.
long execute(const Call& call);

// As the program starts. It makes no call but poll, fstat and fcntl unless it adopts a socket.
void adopt_inherited_sockets(int table_size);

}  // namespace nearwire::guest
