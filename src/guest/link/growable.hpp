// Shared mappings that take only as much address space as is in use, and grow where they lie.
//
// Threads read them with no lock, so they can never move. Reserving their greatest size would count against
// `ulimit -v`, and `mlockall` would fill it with pages. So each starts small, in a part of the address space
// that nothing else is likely to use. If something does take the addresses after it, it just stays small.
#pragma once

#include "guest/sys/kernel.hpp"

namespace nearwire::guest {

inline constexpr size_t kPageBytes = 4096;
inline constexpr size_t kMostGrowableBytes = size_t{16} << 20;

// Maps `bytes` of `file`, or of private memory if that is -1. Null if there is no room. With `at`, the
// mapping takes the place of the one that is there, in one step. Otherwise `place` chooses its address, and
// each growable mapping of the process must have a different one.
void* map_growable(int file, size_t offset, size_t bytes, uint32_t place, void* at = nullptr);

// False if there is no room, and then the mapping is as it was.
inline bool lengthen(void* start, size_t bytes, size_t new_bytes) {
  return sys(SYS_mremap, start, bytes, new_bytes, 0) >= 0;
}

}  // namespace nearwire::guest
