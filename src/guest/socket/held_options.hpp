#pragma once

#include "guest/sys/kernel.hpp"

namespace nearwire::guest {

// The options that make up for unread bytes which the kernel's socket does not have. The guest or the agent
// sets them while there are such bytes outside a running ring, and the program goes on seeing its own values.
struct HeldOptions {
  // A close or a death must send a reset.
  linger on_close;
  // SO_OOBINLINE. Without it the kernel takes an urgent byte at the head of its queue for one that the reader
  // has reached, and drops it when another arrives.
  int urgent_in_line;

  void load(int descriptor) {
    get_option(descriptor, SOL_SOCKET, SO_LINGER, on_close);
    get_option(descriptor, SOL_SOCKET, SO_OOBINLINE, urgent_in_line);
  }
  void apply(int descriptor) const {
    set_option(descriptor, SOL_SOCKET, SO_LINGER, on_close);
    set_option(descriptor, SOL_SOCKET, SO_OOBINLINE, urgent_in_line);
  }
};

inline constexpr HeldOptions kWhileUnread{{1, 0}, 1};

}  // namespace nearwire::guest
