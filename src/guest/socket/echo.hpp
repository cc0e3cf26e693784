// Recalled bytes wake the kernel's watchers, though an edge-triggered watch may have reported them from the
// ring. That second edge is their echo.
//
// A lost edge is a hang, so one counts as an echo only if nothing else could have raised it, and the program
// cannot have missed the bytes while they were on their way. That is shown only for a process with one
// thread. None of this needs a lock.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// Before anything tells the program what the kernel's queue has, or passes a frozen ring's bytes.
[[gnu::cold]] void judge_recall(Socket& socket, const channel::Ring& incoming);
inline void note_any_recall(Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  if (slot != nullptr && is_frozen(socket.incoming(*slot)) &&
      socket.flow.recalled.load() == Recalled::kAwaited)
    judge_recall(socket, socket.incoming(*slot));
}

inline bool may_echo(const Socket& socket) {
  return (socket.flow.echo.load() & 1) != 0;
}

// Around a call that has the kernel raise an edge for the bytes that it has, and wherever a watch may pass
// ring bytes without reporting them.
void expect_true_edge(Socket& socket);

// Stands for a watch and all that the socket has sent over TCP. A watch that reports room while TCP is empty
// keeps this, from before it looked, in `Flow::room_shown`.
uint64_t sign_of_room(const Socket& socket, const Watch& watch);

// For an edge that the kernel has just given a watch which knows of all ring bytes.
bool is_echo(const Socket& socket, const Watch& watch, bool wants_room);

}  // namespace nearwire::guest
