// Sockets that stay on TCP for good, because code that the guest cannot see may use them.
#pragma once

#include "guest/socket/changing_hands.hpp"

namespace nearwire::guest {

// With no lock held, and a reference to the socket.
void pin_to_kernel(Socket& socket, wire::Reason reason);
// The same for a socket that changes hands, and may come back to rings with another holder.
void hand_over_for_good(Socket& socket, Patience& patience);
// The first half of `pin_to_kernel`, with process_lock.
void bar_for_kernel(Socket& socket, wire::Reason reason);

// With process_lock, before the socket goes to another program. That could not find out some of the reasons
// for which it must stay on TCP.
void pass_barrier_on(const Socket& socket);

// For code that holds process_lock. The first ends the socket's rings, and the second, once the lock is free,
// hands over each such socket.
void owe_hand_over(File& socket);
void pay_hand_overs();

}  // namespace nearwire::guest
