// The guest's side of the kernel's hook (src/backstop), which turns back reads and writes that come round the
// guest while the kernel's socket lacks some of the connection's bytes. Without the hook these do nothing.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// With process_lock, just before the socket's state changes to `next`. It may give the socket a barrier.
void keep_guard(Socket& socket, Event event, State next);

// With process_lock. The hook may have come since the socket took its slot.
void ask_again_for_guard(Socket& socket);

// Whether the hook guards every socket that needs it. If so, from now on none has rings without it. With no
// lock held.
bool rely_on_backstop();

// The process has a generator's code, in which no search would find a `syscall`. The hook cannot tell of a
// close while its signals are blocked, so each use of a ring then asks the kernel whether its descriptor
// still names the socket.
[[gnu::visibility("hidden")]] inline bool may_call_unseen = false;
// Sets that. With no lock held.
void expect_unseen_calls();
// For a wait. It takes no lock, and is false in any doubt.
[[gnu::cold]] bool is_surely_closed_unseen(const Socket& socket);

// Whether the hook vouches that nothing else on the machine refers to this descriptor's file.
bool is_only_reference(int descriptor);

}  // namespace nearwire::guest
