// Sockets that go through exec.
//
// A socket that closes on exec keeps its rings, if another process runs them. One that survives changes hands
// (socket/holders.hpp). Nothing can tell for sure what code will read it first, so its unread bytes are
// handed back. If no agent does that, a wrapper takes its place (wrapper.hpp).
#pragma once

#include "guest/sys/call.hpp"

namespace nearwire::guest {

// With no lock held.

// Stands in for execve and execveat.
long execute(const Call& call);
// In the child of a vfork that will not be able to do this at its exec: hands back every socket that will
// survive.
void hand_back_survivors();

// As the program starts. It makes no call but poll, fstat and fcntl unless it adopts a socket.
void adopt_inherited_sockets();

}  // namespace nearwire::guest
