// The life of a socket or an epoll set in the guest, from its first descriptor to its last user.
#pragma once

#include <unistd.h>

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// stdio can reach descriptors 0 to 2 at any time.
inline constexpr int kFirstFollowed = STDERR_FILENO + 1;

// With process_lock.

void follow(File& file, File::Kind kind, int descriptor);
// Null if it cannot be followed.
Socket* follow_socket(int descriptor, bool inherited);
// Before the descriptor is closed, or, if `is_open` is false, on finding that it was.
void unfollow(int descriptor, bool is_open);
void unfollow_everywhere(const File& file);
// For a socket that has been posted as unsettled. Ends a close that waited for a short call.
void release_if_call_is_over(Socket& socket);

}  // namespace nearwire::guest
