// How a thread goes back to the call from which the agent has roused it (protocol/wire/rousing.hpp), so that
// the call ends when and how it would have.
#pragma once

#include <ucontext.h>

#include <csignal>

namespace nearwire::guest {

// The last step of the handler. It may leave the handler by itself, since the return from a signal would drop
// the kernel's record of a sleep's deadline.
void resume_roused_call(const siginfo_t& rousing, ucontext_t& context);

}  // namespace nearwire::guest
