// Hand-back: the agent puts a socket's unread bytes at the front of the kernel's receive queue, and its held
// error behind them, for code that can see neither.
//
// It is the last resort. A forked child gets saved bytes, and a program under Nearwire gets a parcel
// (parcel.hpp). The thread that needs a hand-back waits with only that socket's turns: up to 5 s for
// an agent to begin, and as long again for it to finish.
#pragma once

#include "guest/socket/rebuilding.hpp"
#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// Returns a new connection to an agent that has just answered, or -1.
long connect_to_agent(HandBackPatience& patience);

// With no lock held, and a reference to the socket.

// Ends the socket's rings, and makes sure that another holder will need no slot. Its unread bytes are then
// saved bytes, or the connection fails visibly. Those that it wrote are safe, or else it is in doubt
// (socket/lost_bytes.hpp) and keeps the slot to look for proof.
void do_without_slot(Socket& socket, HandBackPatience& patience);
// Whether a socket that does without its slot has bytes, an error or a doubt that the kernel lacks.
bool knows_more_than_kernel(Socket& socket);
// For a holder that will have no view of the ring. False if the patience runs out.
bool await_end_of_doubt(Socket& socket, HandBackPatience& patience);

// Whether an agent listens, though it may be stopped.
bool is_agent_there();
// Where the agent cannot rule out that a hand-back ends in a reset, it makes only a last resort.
enum class Need { kCanDoWithout, kLastResort };
// False if the agent would not do it in time. The socket is then as it was, with its saved bytes.
bool try_hand_back(Socket& socket, HandBackPatience& patience, Need need = Need::kCanDoWithout);
// The same, but then the socket fails visibly: in this process alone, if others hold it and can go on.
void hand_back(Socket& socket, HandBackPatience& patience);
// For a socket that an epoll set would go on waiting for: a failure resets the connection.
void hand_back_or_reset(Socket& socket, HandBackPatience& patience);
// For another user of an epoll set in which the socket has a watch. If this fails, every holder still reports
// and reads its saved bytes. So only a socket that has changed hands, and may have a holder with no watch,
// fails.
void hand_back_for_set(Socket& socket, HandBackPatience& patience);

// The first half of `pin_to_kernel`, with process_lock.
void bar_for_kernel(Socket& socket, wire::Reason reason);
// The socket stays on TCP for good, and the kernel has all its unread bytes.
void pin_to_kernel(Socket& socket, wire::Reason reason);
// The same for a call that has answered kHandBackFirst. If this is false, that call fails and nothing else.
bool try_to_pin_for_call(Socket& socket);

// For code that holds process_lock: the first two end the socket's rings, and the last, once the lock is
// free, makes the hand-backs that are owed.
void owe_hand_back(File& socket);
void owe_hand_back_for_set(File& socket);
void pay_hand_backs();

}  // namespace nearwire::guest
