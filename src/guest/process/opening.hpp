// The calls that make descriptors, and descriptors that come from other processes. With no lock held.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

long open_socket(const Call& call);
long accept_socket(const Call& call);
// The second half of that, for the result of an accept.
long follow_accepted(long descriptor, int listening);
long open_epoll_set(const Call& call);
long connect_socket(const Call& call);

// Makes a call that may make descriptors. If the guest's own are what the program lacks, it gets them.
long make_descriptors(const Call& call);
// The same for a call that `attempt` makes.
long make_descriptors(const Call& call, long (*attempt)(const Call&));
// Before a call that would drop descriptors, and not fail, if there were no room for `count`.
void make_room_for_descriptors(size_t count);
// Before a call that may make one, and cannot be made again.
void make_room_for_one_descriptor();
// setrlimit or prlimit64. The very next number of a program that was at its limit may be one of the guest's.
long change_descriptor_limit(const Call& call);

// Follows a TCP socket, which the process may hold already. Null if it is none, or cannot be followed.
Socket* adopt_socket(int descriptor);
// The same, but false unless the process holds it already.
bool adopt_duplicate(int descriptor);
// For any other kind of file from elsewhere. An epoll set or an io_uring can reach sockets unseen.
void examine_foreign_file(int descriptor);

}  // namespace nearwire::guest
