// The calls that ask about a socket or change how it behaves. With no lock held. Each may return
// kHandBackFirst.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// Before a call whose answer HeldOptions would change. True if the socket has urgent data behind bytes that
// the kernel lacks, and has been barred from rings for it.
bool bar_if_urgent_data_waits(Socket& socket);

long set_socket_option(Socket& socket, const Call& call);
long get_socket_option(Socket& socket, const Call& call);
long control_socket(Socket& socket, const Call& call);    // ioctl
long set_socket_flags(Socket& socket, const Call& call);  // F_SETFL
long shut_down(Socket& socket, const Call& call);

}  // namespace nearwire::guest
