// How a writer learns that a slow reader is reading. It may have a timeout that starts again with each write.
//
// The kernel calls a full socket writable only once a third of its send buffer is free, and after traffic on
// rings that buffer may be far larger than TCP's would be. So a reader that is behind tells the writer to
// look, and a socket whose last write was cut short counts as writable with much less room. That only adds
// events. After a whole write, a program may rely on the third, and gets nothing early.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// A writer that finds no room waits at least this long before a little room will do.
inline constexpr int64_t kLongWaitForRoom = 200 * kMillisecond;

// After a read of the kernel's queue, with the receiving turn and a slot.
void show_progress(Socket& socket);

// Whether a write would succeed after such a wait, though the kernel does not say so yet. Needs no lock.
bool has_early_room(const Socket& socket);

}  // namespace nearwire::guest
