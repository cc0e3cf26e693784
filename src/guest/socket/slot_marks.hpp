// The marks by which the holder of a slot keeps the socket's other holders waiting.
#pragma once

#include "guest/socket/socket.hpp"
#include "protocol/wire/slot_marks.hpp"

namespace nearwire::guest {

// With a slot whose rings are sealed. Needs no lock.
wire::Owed owed_by(const Socket& socket);
// The same. Removes the marks for which nothing is owed.
void remove_spent_marks(const Socket& socket, wire::Look look);
// The same, with process_lock. Sets those for the incoming ring's bytes, which nobody else would know of.
void mark_owed_bytes(const Socket& socket);
// With process_lock, before a fork. Does so if they have gone: for a checkpoint's sake, or with a recall that
// has since failed.
void mark_for_relatives(const Socket& socket);
// For a holder with no slot. Whether the next byte that the kernel would receive may be in another's ring.
bool is_next_byte_marked(int descriptor);

}  // namespace nearwire::guest
