// What the agent does to the socket behind one end of a slot. It borrows the socket from its process, and
// changes it under the socket's lock. The VM can make either step wait, so both are for its errands.
//
// A guest that leaves the slot meanwhile waits for channel::End::is_borrowed, so as a rule no loan outlasts
// the program's own close.
#pragma once

#include <functional>
#include <optional>

#include "agent/channels/slot_end.hpp"
#include "agent/processes/process.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::agent {

enum class Loan {
  kMade,
  kNeedless,  // the end has left its slot, or its descriptor is no longer that socket
  kRefused,   // the process is ending, or the kernel will not lend
  kUnproved,  // it seems to be that socket, but other software has hidden or detached the tickets
};

// Whether the end's guest has yet to leave the slot.
bool is_in_slot(const SlotEnd& end);

// Calls `use` with the end's socket, if that is to be had. An heir has it at a `descriptor` of its own.
Loan with_loan(const Lender& lender, const SlotEnd& end, const std::function<void(int socket)>& use,
               std::optional<int> descriptor = {});

// A POSIX lock belongs to a table of descriptors, and goes when any descriptor of its file is closed there.
// Other errands borrow and close the same sockets, so `work` gets a thread with an empty table of its own.
// That also keeps two of the agent's recalls apart. False if there is no such thread.
bool with_own_descriptors(const std::function<void()>& work);

// Sets a send buffer of any size, and leaves the kernel as free to tune it as it was.
void force_send_buffer(int socket, uint32_t bytes);

// These two pass over an end that is lent already, or is not attached.

void with_loan_if_undisturbed(const Lender& lender, const SlotEnd& end,
                              const std::function<void(int socket)>& use);
void widen_buffer(const Process& process, const SlotEnd& sender, const wire::Widen& message);

}  // namespace nearwire::agent
