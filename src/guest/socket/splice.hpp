// sendfile and splice, with a socket at one end. With no lock held.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

long send_file(Socket& socket, const Call& call);
// It calls `try_hand_back` if the socket's unread bytes would make it wait for more room than it needs.
long splice_into_socket(Socket& socket, const Call& call, void (*try_hand_back)(Socket&));
// Also sendfile from a socket, which the kernel allows into a pipe alone. It calls `try_hand_back` if
// other holders share the unread bytes.
long splice_from_socket(Socket& socket, const Call& call, void (*try_hand_back)(Socket&));

}  // namespace nearwire::guest
