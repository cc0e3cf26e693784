// Which socket options a socket may have while it is on rings. An option that is not listed means TCP.
#pragma once

#include "guest/sys/kernel.hpp"

namespace nearwire::guest {

enum class OptionKind {
  kHarmless,    // it makes no difference to ring bytes, or none that a program can depend on
  kLoaded,      // rings honour it, from a copy that the socket keeps
  kHeld,        // the guest and the agent change it while bytes are unread (held_options.hpp)
  kKernelOnly,  // once it has been set, the socket stays on TCP
  kRewires,     // the same, and the kernel must have every unread byte before it is set
};

// For a call of setsockopt.
OptionKind kind_of_option(const Call& call);

// Whether the socket has an option that only the kernel can honour, as far as the kernel shows. For options
// that were set where the guest could not see.
bool needs_kernel(int descriptor);
// TCP_INQ.
bool reports_queue(int descriptor);

}  // namespace nearwire::guest
