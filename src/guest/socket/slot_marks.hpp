// The marks by which the holder of a slot keeps the socket's other holders waiting.
#pragma once

#include "guest/socket/socket.hpp"
#include "protocol/wire/slot_marks.hpp"

namespace nearwire::guest {

// With a slot whose rings are sealed. Needs no lock.
wire::Owed owed_by(const Socket& socket);
// The same. Removes the marks for which nothing is owed.
void remove_spent_marks(const Socket& socket, wire::Look look);

}  // namespace nearwire::guest
