// The calls that ask about a socket or change how it behaves. With no lock held.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

long set_socket_option(Socket& socket, const Call& call);
long get_socket_option(Socket& socket, const Call& call);
long control_socket(Socket& socket, const Call& call);    // ioctl
long set_socket_flags(Socket& socket, const Call& call);  // F_SETFL
long get_peer_name(Socket& socket, const Call& call);
long shut_down(Socket& socket, const Call& call);

}  // namespace nearwire::guest
