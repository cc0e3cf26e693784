// sendfile and splice, with a socket at one end. With no lock held.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

long send_file(Socket& socket, const Call& call);
long splice_into_socket(Socket& socket, const Call& call);
// Also sendfile from a socket, which the kernel allows into a pipe alone.
long splice_from_socket(Socket& socket, const Call& call);

}  // namespace nearwire::guest
