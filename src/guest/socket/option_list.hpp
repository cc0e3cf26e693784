// Which socket options a socket may have while it is on rings. An option that is not listed means TCP.
#pragma once

#include "guest/sys/kernel.hpp"

namespace nearwire::guest {

enum class OptionKind {
  kHarmless,    // it makes no difference to ring bytes, or none that a program can depend on
  kLoaded,      // rings honour it, from a copy that the socket keeps
  kKernelOnly,  // once it has been set, the socket stays on TCP
};

// For a call of setsockopt.
OptionKind kind_of_option(const Call& call);

// Whether the socket has an option that only the kernel can honour, as far as the kernel shows. For options
// that were set where the guest could not see.
bool needs_kernel(int descriptor);
// TCP_INQ.
bool reports_queue(int descriptor);

}  // namespace nearwire::guest
