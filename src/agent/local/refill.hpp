// The agent's refill (protocol/wire/refill.hpp), for a reader that was killed before it could make its own.
#pragma once

#include "agent/channels/slot_end.hpp"

namespace nearwire::agent {

// `socket` is borrowed from an heir, on a thread with its own descriptors that ends afterwards. It does
// nothing unless the connection is over, its ring has bytes, and no heir has used it.
void refill_for_heirs(int socket, const SlotEnd& reader);

}  // namespace nearwire::agent
