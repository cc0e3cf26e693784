// A close or a shutdown while incoming bytes are in the ring, or on their way from it.
//
// The kernel has yet to get those bytes. So it would answer a close with a FIN, where TCP sends a reset, and
// it would answer their arrival behind a shutdown of both directions with a reset, where TCP sends none. The
// guest corrects both without the writer or the agent. tests/model/closing.pml is a model of this.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// With no lock held. Ends the rings, and gives the peer's recall the moment that it takes as a rule. No
// result depends on it, but the kernel keeps bytes for other holders though their writer is killed. True
// unless the recall is still to come.
// With `awaits_arrival`, that moment includes the way over a slow link.
bool await_recall_briefly(Socket& socket, bool awaits_arrival = false);

// With no lock held. False if the kernel may shut the socket for reading now. Otherwise that is left to
// `catch_up_on_arrival`.
bool put_off_shutdown(Socket& socket);

// These need no lock.

// Whether another process may yet use the socket. A vfork child that has gone has said so, if it did.
bool may_have_heir(const Socket& socket);
bool has_vfork_child();

// For a holder that has just set its kHolderMark. Undoes another's `reset_if_unread`, and makes a shutdown
// that another has put off.
void catch_up_on_others_close(Socket& socket);

// The rest need process_lock.

// Before a close, an exit or an exec, once the socket's own run is over.
void reset_if_unread(Socket& socket);
// For a socket that has stayed open after all.
void take_back_reset(Socket& socket);

// While the socket leaves its slot. Once no byte is missing, the kernel needs neither correction.
void catch_up_on_arrival(Socket& socket);

}  // namespace nearwire::guest
