// Hand-back: the agent puts a socket's unread bytes at the front of the kernel's receive queue, and its held
// error behind them, for code that can see neither.
//
// It is the last resort. A forked child reads the ring itself, and a program under Nearwire gets a parcel
// (parcel.hpp). The thread that needs a hand-back waits with only that socket's turns: up to 5 s for
// an agent to begin, and as long again for it to finish.
#pragma once

#include "guest/socket/rebuilding.hpp"
#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// Returns a new connection to the agent, or -1.
long connect_to_agent(HandBackPatience& patience);

// With no lock held, and a reference to the socket.

// Ends the socket's rings, and makes sure that nothing depends on its slot any more. Its unread bytes are
// then saved bytes, and those that it wrote are safe. If that cannot be done, the connection fails visibly.
void do_without_slot(Socket& socket, HandBackPatience& patience);
// Whether a socket that does without its slot has bytes or an error that the kernel lacks.
bool knows_more_than_kernel(Socket& socket);

// Whether an agent listens, though it may be stopped.
bool is_agent_there();
// False if the agent would not do it in time. The socket is then as it was, with its saved bytes.
bool try_hand_back(Socket& socket, HandBackPatience& patience);
// The same, but then the connection fails visibly.
void hand_back(Socket& socket, HandBackPatience& patience);

// The socket stays on TCP for good, and the kernel has all its unread bytes.
void pin_to_kernel(Socket& socket, wire::Reason reason);

// For code that holds process_lock: the first ends the socket's rings, and the second, once the lock is free,
// makes the hand-backs that are owed.
void owe_hand_back(File& socket);
void pay_hand_backs();

}  // namespace nearwire::guest
