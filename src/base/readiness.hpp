#pragma once

#include <poll.h>

namespace nearwire::base {

// Asio may end a wait with the queued event of another descriptor, which has just been closed. A waiter that
// reads nothing afterwards must ask this.
inline bool is_readable(int descriptor) {
  pollfd wanted{descriptor, POLLIN, 0};
  return poll(&wanted, 1, 0) == 1;
}

}  // namespace nearwire::base
