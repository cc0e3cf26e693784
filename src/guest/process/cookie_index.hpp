// Finds an open socket by its SO_COOKIE, which every descriptor of one socket shares. All of it needs
// process_lock.
//
// Most processes never look for one, so the index is built at the first search, and costs nothing until then.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// Null if no socket that has a descriptor has this cookie.
Socket* socket_with_cookie(uint64_t cookie);

// When a socket gets its first descriptor, and when it loses its last.
void add_to_cookie_index(const Socket& socket);
void remove_from_cookie_index(const Socket& socket);

}  // namespace nearwire::guest
