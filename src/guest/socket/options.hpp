// The calls that ask about a socket or change how it behaves.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// With no lock held.
// Before a call whose answer HeldOptions would change. True if the kernel now has all the socket's bytes.
bool pin_if_urgent(Socket& socket);

long set_socket_option(Socket& socket, const Call& call);
long get_socket_option(Socket& socket, const Call& call);
long control_socket(Socket& socket, const Call& call);    // ioctl
long set_socket_flags(Socket& socket, const Call& call);  // F_SETFL
long shut_down(Socket& socket, const Call& call);

// Bars the socket from rings if it has an option that only the kernel can honour, whoever set it. With
// process_lock.
void review_options(Socket& socket);

}  // namespace nearwire::guest
