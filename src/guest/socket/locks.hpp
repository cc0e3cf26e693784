// The program's own fcntl locks on a socket. They stop short of the marks (protocol/wire/marks.hpp), which a
// lock of the whole file would wait for, and its release would remove.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

bool is_lock_command(int command);
// With no lock held.
long lock_below_marks(Socket& socket, const Call& call);

}  // namespace nearwire::guest
