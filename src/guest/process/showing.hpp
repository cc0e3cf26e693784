// Chooses the channels that the child of a fork inherits (socket/idle_child.hpp), and empties them first. The
// child may become another user, so it must never find a byte of a connection that it does not hold.
#pragma once

namespace nearwire::guest {

// Once the process has left its slots, and before its sockets get their marks for the fork. With
// process_lock, which it lets go of while it waits for peers to read.
void show_busy_channels();

}  // namespace nearwire::guest
