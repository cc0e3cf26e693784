// Sockets that go through exec.
//
// A socket that closes on exec keeps its rings, if another process runs them. One that survives leaves its
// slot, since no channel goes to the next program. As a rule the kernel's socket then has all that there is
// to know. It stays on TCP from then on, and the next program's guest knows it by its kOutsideMark.
//
// If the guest knows more, and the next program is sure to run under Nearwire, the socket gets a
// kBequestMark, which names a parcel. The next program's guest finds the mark as it starts. Otherwise the
// socket's unread bytes are handed back.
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
void adopt_bequests();

}  // namespace nearwire::guest
