// System calls and clocks, without libc.
#pragma once

#include <poll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <ctime>
#include <type_traits>

#include "guest/sys/clock.hpp"
#include "guest/sys/front.hpp"
#include "guest/sys/thread.hpp"
#include "protocol/wire/backstop.h"

namespace nearwire::guest {

template <typename T>
long word(T value) {
  if constexpr (std::is_null_pointer_v<T>) {
    return 0;
  } else if constexpr (std::is_pointer_v<T>) {
    return reinterpret_cast<long>(value);
  } else {
    return static_cast<long>(value);
  }
}

template <typename T>
T* pointer(long argument) {
  return reinterpret_cast<T*>(argument);  // NOLINT(performance-no-int-to-ptr): how the kernel passes pointers
}

template <typename... Arguments>
Call call_of(long number, Arguments... arguments) {
  return {number, {word(arguments)...}};
}

inline long make(const Call& call) {
  register long fourth asm("r10") = call.arg[3];
  register long fifth asm("r8") = call.arg[4];
  register long sixth asm("r9") = call.arg[5];
  long result = call.number;
  asm volatile("syscall; .quad " BACKSTOP_TEXT(BACKSTOP_MARK)
               : "+a"(result)
               : "D"(call.arg[0]), "S"(call.arg[1]), "d"(call.arg[2]), "r"(fourth), "r"(fifth), "r"(sixth)
               : "rcx", "r11", "memory");
  return result;
}

template <typename... Arguments>
long sys(long number, Arguments... arguments) {
  return make(call_of(number, arguments...));
}

// There the guest's memory is the parent's, and the descriptors are not.
inline bool in_vfork_child(const Thread& thread) {
  return thread.in_vfork;
}

// An address to ask for. The kernel's own choice would be any hole that the program has made, and the program
// may unmap or replace its whole range later. These lie far below the libraries, but where sanitizers still
// allow them.
inline uintptr_t quiet_address(size_t bytes) {
  constexpr uintptr_t kArea = uintptr_t{128} << 30;
  constexpr uintptr_t kPageMask = ~uintptr_t{4095};
  static uintptr_t used;
  const uintptr_t offset = __atomic_fetch_add(&used, (bytes + ~kPageMask) & kPageMask, __ATOMIC_RELAXED);
  return (word(&used) & kPageMask) - 2 * kArea + offset % kArea;
}

// Returns null on failure. With `at`, replaces whatever is there.
inline void* map_memory(size_t bytes, int flags, int descriptor = -1, void* at = nullptr) {
  const long result = sys(SYS_mmap, at ? word(at) : word(quiet_address(bytes)), bytes, PROT_READ | PROT_WRITE,
                          flags | (at ? MAP_FIXED : 0), descriptor, 0);
  // A host may give huge pages to all shared memory, however little is mapped.
  if (result >= 0 && (flags & MAP_SHARED) != 0) sys(SYS_madvise, result, bytes, MADV_NOHUGEPAGE);
  return result < 0 ? nullptr : pointer<void>(result);
}

inline void* map_private(size_t bytes, void* at = nullptr) {
  return map_memory(bytes, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, at);
}

// Growing a file past the process's limit would raise SIGXFSZ.
inline bool file_may_hold(size_t bytes) {
  rlimit limit{};
  return sys(SYS_prlimit64, 0, RLIMIT_FSIZE, nullptr, &limit) == 0 && bytes <= limit.rlim_cur;
}

template <typename T>
bool get_option(int descriptor, int level, int name, T& value) {
  socklen_t length = sizeof value;
  return sys(SYS_getsockopt, descriptor, level, name, &value, &length) == 0;
}

template <typename T>
bool set_option(int descriptor, int level, int name, const T& value) {
  return sys(SYS_setsockopt, descriptor, level, name, &value, sizeof value) == 0;
}

// The count that an ioctl such as FIONREAD gives, or 0.
inline uint32_t queued_bytes(int descriptor, unsigned long request) {
  int count = 0;
  sys(SYS_ioctl, descriptor, request, &count);
  return count;
}

// Does what ppoll would, for a list that the kernel has refused as longer than the descriptor limit. An error
// on a descriptor shows as the events that were asked for, and never as POLLERR.
[[gnu::cold]] long poll_by_select(pollfd* first, size_t count, int64_t timeout, const void* signal_mask);

inline uint32_t poll_now(int descriptor, uint32_t events) {
  pollfd entry{descriptor, static_cast<short>(events), 0};
  for (long result = -EINTR; result == -EINTR;) {
    result = sys(SYS_poll, &entry, 1, 0);
    if (result == -EINVAL) result = poll_by_select(&entry, 1, 0, nullptr);
  }
  return static_cast<uint16_t>(entry.revents);
}

inline constexpr int64_t kMicrosecond = 1000;
inline constexpr int64_t kMillisecond = 1000 * kMicrosecond;
inline constexpr int64_t kSecond = 1000 * kMillisecond;

inline timespec to_timespec(int64_t nanoseconds) {
  return {nanoseconds / kSecond, nanoseconds % kSecond};
}

inline int64_t exact_now() {
  timespec now{};
  sys(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
  return now.tv_sec * kSecond + now.tv_nsec;
}

// nanosleep would drop the kernel's record of a call that the thread was roused from (resuming.hpp).
inline void nap(int64_t nanoseconds) {
  timespec duration = to_timespec(nanoseconds);
  sys(SYS_ppoll, nullptr, 0, &duration, nullptr, 0);
}

}  // namespace nearwire::guest
