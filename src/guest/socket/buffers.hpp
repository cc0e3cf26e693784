// The read and write families.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// Each takes a call of its family on `socket`. With no lock held.
long receive_into_buffers(Socket& socket, const Call& call);
long send_from_buffers(Socket& socket, const Call& call);
// recvmmsg and sendmmsg.
long receive_messages(Socket& socket, const Call& call);
long send_messages(Socket& socket, const Call& call);

}  // namespace nearwire::guest
