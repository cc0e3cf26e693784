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

// Whether the hook vouches that nothing else on the machine refers to this descriptor's file.
bool is_only_reference(int descriptor);

}  // namespace nearwire::guest
