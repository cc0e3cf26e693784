// How a writer learns that a slow reader is reading. It may have a timeout that starts again with each sign
// of that: its own, or the kernel's for a window that stays shut. Rings would delay both signs.
//
// Ring bytes and saved bytes come first, and reading them opens no window. So the reader lends its receive
// buffer the room that it has made elsewhere, until it has caught up. A larger buffer opens its window in
// larger steps, since the kernel joins packets and frees up to half a megabyte at once. So the reader also
// advances the room for what it has read of those, and withdraws that once the writer has used it.
//
// The kernel calls a full socket writable only once a third of its send buffer is free, and after traffic on
// rings that buffer may be far larger than TCP's would be. So the reader also tells the writer to look, and a
// socket whose last write was cut short counts as writable with much less room. That only adds events. The
// kernel still raises its own. After a whole write, a program may rely on that third, and gets nothing early.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// A writer that finds no room waits at least this long before a little room will do.
inline constexpr int64_t kLongWaitForRoom = 200 * kMillisecond;

// Before and after a read on the slow path, with no lock held.
void withdraw_used_advance(Socket& socket);
void show_progress(Socket& socket, size_t count);

// Whether its reads must stay on the slow path for that, even off rings.
inline bool has_lent_room(const Socket& socket) {
  return socket.flow.lent.own_size != 0;
}

// What getsockopt is to show for a receive buffer of `size`. With the receiving turn.
uint32_t without_lent_room(const Socket& socket, uint32_t size);

// Whether a write would succeed after such a wait, though the kernel does not say so yet. Needs no lock.
bool has_early_room(const Socket& socket);

}  // namespace nearwire::guest
