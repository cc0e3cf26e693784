// What the front end needs of the kernel, beyond the guest's helpers.
#pragma once

#include "guest/sys/kernel.hpp"

namespace nearwire::front {

using guest::sys;

inline constexpr size_t kPage = 4096;

inline uintptr_t page_down(uintptr_t address) {
  return address & ~(kPage - 1);
}
inline uintptr_t page_up(uintptr_t address) {
  return page_down(address + kPage - 1);
}

inline bool creates_child(long number) {
  return number == SYS_clone || number == SYS_clone3 || number == SYS_fork || number == SYS_vfork;
}

}  // namespace nearwire::front
