// The life of a socket or an epoll set in the guest, from its first descriptor to its last user.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// False once the guest's table cannot describe the descriptors of all the process's threads, or the guest may
// make no calls of its own.
bool may_follow_descriptors();
// Whether it may, and sees the process's calls.
bool follows_descriptors();

// With no lock held. Holds a reference to each socket while it is visited.
template <typename Visit>
void for_each_open_socket(Visit visit) {
  for (Socket& socket : sockets) {
    File* file = acquire(File::Kind::kSocket, socket.descriptor);
    if (file == &socket) visit(socket);
    if (file != nullptr) release(*file);
  }
}

// With process_lock.

void follow(File& file, File::Kind kind, int descriptor);
// Null if it cannot be followed.
Socket* follow_socket(int descriptor, uint64_t cookie, Holders::Start start);
// If the table has no room for it, a socket stays on TCP and is owed a hand-over (pinning.hpp).
void follow_duplicate(File& file, int descriptor);
// Makes a call that closes a descriptor. Unless it is null, `remaining` is the socket behind it, which the
// process will still hold. Waits for any turn whose holder may use that descriptor.
long close_beside(Socket* remaining, const Call& call);
// Closes a descriptor of such a socket, and never waits. While a turn's holder may use it, it is "parked": it
// is private, and keeps its number from the next file.
void close_or_park(Socket& remaining, int descriptor);
bool is_parked(int descriptor);
// Closes the socket's parked descriptors if it can. Otherwise the socket will be posted as unsettled.
void close_parked(Socket& socket);
// In the child of a fork.
void forget_calls_under_way();
// Before the descriptor is closed, or, if `is_open` is false, on finding that it was. Its word then names
// `stand_in`.
void unfollow(int descriptor, bool is_open, File* stand_in = nullptr);
void unfollow_everywhere(const File& file);
// For a socket that has been posted as unsettled. Ends a close that waited for a short call.
void release_if_call_is_over(Socket& socket);

}  // namespace nearwire::guest
