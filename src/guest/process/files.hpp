// The calls that make, copy and close descriptors.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// These make their own call outside the guest, and enter it if the result is something to follow.
long open_socket(const Call& call);
long accept_socket(const Call& call);
long open_epoll_set(const Call& call);
long connect_socket(const Call& call);
long close_descriptor(const Call& call);

bool is_tcp(int descriptor);

// Inside the guest, with no lock held.
long duplicate(const Call& call);  // dup, dup2, dup3 and F_DUPFD
long close_descriptors(const Call& call);
// Follows a descriptor that came from another process, if it is a TCP socket.
void adopt(int descriptor);
// Its file is about to get another holder, or reach code that the guest cannot see.
void prepare_to_pass(int descriptor);
void forget_descriptor(int descriptor);

// With process_lock.
// The socket has another holder, or is about to, and the kernel has all its unread bytes.
void share_socket(Socket& socket, int descriptor);
// The socket stays on TCP for good, and the kernel has all its unread bytes.
void pin_to_kernel(Socket& socket, wire::Reason reason);

}  // namespace nearwire::guest
