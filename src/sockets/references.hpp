// The kernel's own count of what refers to a TCP socket, which proves that a process is its only holder.
#pragma once

#include "protocol/wire/messages.hpp"
#include "sockets/flow.hpp"

namespace nearwire::sockets {

// Why this process cannot count, or 0 if it can. Unlike reading sequence numbers, it needs a kernel that
// describes its types (BTF).
int counting_refusal();

// Looks in the calling thread's network namespace. A descriptor counts wherever it lies, even in a Unix
// socket's queue, and so may a call that is under way.
bool has_only(const wire::References& references, const Flow& flow, uint32_t interface);

}  // namespace nearwire::sockets
