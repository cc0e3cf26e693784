// How a thread goes back to the call from which the agent has roused it (protocol/wire/rousing.hpp), so that
// the call ends when and how it would have.
#pragma once

#include <ucontext.h>

#include <csignal>

namespace nearwire::guest {

// The last step of the handler. It may leave the handler by itself, since the return from a signal would drop
// the kernel's record of a sleep's deadline.
void resume_roused_call(const siginfo_t& rousing, ucontext_t& context);

// For a signal that has a handler. If the thread has yet to make such a call again, this ends that as the
// kernel would have.
void interrupt_roused_call(ucontext_t& context, bool handler_asks_for_restart);

}  // namespace nearwire::guest
