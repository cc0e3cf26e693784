// The libc front end sees only calls that go through libc. A program that also makes socket or readiness
// calls with its own `syscall` instructions would miss bytes in a ring, so it stays on TCP.
#pragma once

namespace nearwire::raw {

// Call it whenever the process gets a TCP socket, before that can move to a ring. It reads the code that has
// been loaded since the last call, so a program without TCP sockets pays nothing. It needs libc.
void audit_program();

// The same, but only in a process that has had a TCP socket. Call it before newly loaded code can be reached.
void audit_new_code();

}  // namespace nearwire::raw
