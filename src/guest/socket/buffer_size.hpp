// The sizes of a kernel socket's buffers, which the guest changes on the program's behalf. The kernel's own
// tuning stays on or off, as the program left it.
#pragma once

#include <sys/socket.h>

#include <cstdint>

namespace nearwire::guest {

struct KernelBuffer {
  int option;
  int forcing_option;
  int lock;  // its bit in SO_BUF_LOCK

  [[nodiscard]] uint32_t size(int descriptor) const;
  // Whether the program has chosen the size.
  [[nodiscard]] bool is_locked(int descriptor) const;
  // Without privileges it may stop short, at net.core.wmem_max or rmem_max. Returns the size that it has
  // then.
  uint32_t grow_towards(int descriptor, uint32_t wanted) const;
  // False, with no change, if this process may not set that size.
  [[nodiscard]] bool resize(int descriptor, uint32_t wanted) const;
};

inline constexpr KernelBuffer kSendBuffer{SO_SNDBUF, SO_SNDBUFFORCE, 1};
inline constexpr KernelBuffer kReceiveBuffer{SO_RCVBUF, SO_RCVBUFFORCE, 2};

}  // namespace nearwire::guest
