// How a socket reaches code that cannot see its rings: another process, a driver, or the kernel itself.
//
// The rings end, and both ends recall them. A reader that misses this only waits for its bytes. So all that
// must come first is the end of this socket's own run, which no other write may overtake. The wait for the
// peer's bytes only spares the program a moment without them.
//
// With no lock held, and a reference to the socket.
#pragma once

#include "guest/socket/patience.hpp"
#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// For a holder with no slot, after it has set its mark (holders.hpp). Has the rings of any other holder
// ended, by the agent or else by that holder, and waits for their marks to go. False if that holder's run may
// still go on. journal/a-new-holder-waits.md has the limits.
bool end_other_holders_rings(Socket& socket);

bool join_holders(Socket& socket);
// Before any use of a socket. A forked child costs the socket nothing until it comes here. False as above,
// and the call must then fail.
inline bool begin_holding(Socket& socket) {
  return !socket.holders.is_idle() || join_holders(socket);
}

// The same for a call that cannot fail. It comes before the socket is marked as handed on, since the agent
// refills no such socket.
void join_or_reset(Socket& socket);

// Ends the socket's rings, whoever has them. Afterwards any code may use the kernel's socket. Where that
// cannot be brought about, the connection fails visibly.
void give_to_kernel(Socket& socket, Patience& patience);
void give_to_kernel(Socket& socket);

// The same for code that will not ask this guest again, and so must find any error in the kernel's socket
// too.
void hand_over(Socket& socket, Patience& patience);

}  // namespace nearwire::guest
