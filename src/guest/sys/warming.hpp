// After a long sleep on a crowded host, a process has nothing in the caches or the TLB. Each line then costs
// a trip to memory, and each page several more. Code meets those one after another, but lines that are asked
// for together arrive together. See journal/cold-turns.md.
//
// A prefetch never faults, so any address will do.
#pragma once

#include <cstddef>

namespace nearwire::guest {

inline constexpr size_t kLineBytes = 64;

// The compiler would drop a function that did nothing but __builtin_prefetch.
inline void warm_line(const volatile void* address) {
  asm volatile("prefetcht0 %a0" : : "p"(address));
}

template <size_t kBytes>
void warm_bytes(const volatile void* start) {
#pragma GCC unroll 16
  for (size_t offset = 0; offset < kBytes; offset += kLineBytes)
    warm_line(static_cast<const volatile char*>(start) + offset);
}

template <typename T>
void warm(const T& object) {
  warm_bytes<sizeof(T) + (alignof(T) < kLineBytes ? kLineBytes - alignof(T) : 0)>(&object);
}

}  // namespace nearwire::guest
