// What the agent does to the socket behind one end of a slot. It borrows the socket from its process, and
// changes it under the socket's lock. The VM can make either step wait, so both are for its errands.
//
// A guest that leaves the slot meanwhile waits for Tenancy::kLingerDone, so as a rule no loan outlasts the
// program's own close.
#pragma once

#include <functional>
#include <vector>

#include "agent/channels/slot_end.hpp"
#include "agent/processes/process.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::agent {

// Makes some sockets of one process send a reset if it dies, and keep a first urgent byte, as they would with
// their unread bytes in the kernel.
// It may run twice for one end, even at once.
// If the process has died, its idle child is looked for in the namespace with the inode `netns`.
void reset_on_close(const Process& process, const std::vector<SlotEnd>& readers, ino_t netns = 0);

// Calls `use` with the socket, unless that is not to be had or something else is happening to the end.
void with_loan(const Lender& lender, const SlotEnd& end, const std::function<void(int socket)>& use);

void widen_buffer(const Process& process, const SlotEnd& sender, const wire::Widen& message);

}  // namespace nearwire::agent
