// Tells which followed socket a descriptor names, by SO_COOKIE, which all descriptors of one socket share.
//
// A restore from a checkpoint gives every socket a new cookie, and nothing tells the process. So one socket
// is the "witness". While its cookie and inode stand, there has been no restore, and otherwise all cookies
// are read again. Most processes never ask, and pay for neither the witness nor the index.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// Whether `descriptor`, which the table gives to this socket, has been closed or replaced where the guest
// could not see. A restore is neither. It takes process_lock if the cookie differs.
bool was_closed_unseen(Socket& socket, int descriptor);

// In the child of a vfork, before it changes a descriptor or looks for a socket. With no lock held.
void check_identities_in_vfork_child();

// The rest need process_lock.

// Reads all cookies again if the process has been restored.
void notice_restore();

// Null if no socket that has a descriptor has this cookie.
Socket* socket_with_cookie(uint64_t cookie);

// When a session has begun. The agent finds an offered socket's record by its cookie.
void renew_offered_cookies();

// In the parent.
void check_identities_before_vfork(Thread& thread);

// When a socket gets its first descriptor, when its calls move to another, and when it has lost its last.
// `last` is that descriptor if it is still open, or -1.
void begin_identity(Socket& socket);
void note_new_descriptor(Socket& socket);
void end_identity(Socket& socket, int last);

}  // namespace nearwire::guest
