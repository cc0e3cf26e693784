// How a writer makes its ring's unread bytes safe when neither its reader nor the agent acts. It takes the
// last of them back, and sends that byte over TCP. The reader cannot reach it before the others, so its own
// kernel resets the connection if it dies on any of them, and keeps an urgent byte that follows.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// For a socket whose rings have ended, with process_lock. Does nothing if any byte or a FIN follows the ring
// already, if the reader has seen to its bytes or the agent has sealed the channel, or once the socket is in
// doubt and may be shared.
void resend_last_byte(Socket& socket);
// For the parent of a vfork child that was killed with process_lock, before it ends the child's turns.
void finish_resending();

}  // namespace nearwire::guest
