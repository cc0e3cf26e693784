#include "guest/link/growable.hpp"

namespace nearwire::guest {
namespace {

// Far from where the kernel, the sanitizers and the usual runtimes put things. The stack's address lends it
// some of the kernel's randomness.
uintptr_t first_address() {
  constexpr uintptr_t kQuietArea = uintptr_t{0x44} << 40;
  constexpr uintptr_t kChoices = 1 << 18;
  static uintptr_t first;
  if (first == 0)
    first = kQuietArea + word(__builtin_frame_address(0)) / kPageBytes % kChoices * kMostGrowableBytes;
  return first;
}

}  // namespace

// After mlockall(MCL_FUTURE), mmap fills what it maps. So this maps one page and unlocks it, and the rest of
// the mapping inherits that.
void* map_growable(int file, size_t offset, size_t bytes, uint32_t place, void* at) {
  const long page =
      sys(SYS_mmap, at != nullptr ? 0 : first_address() + place * kMostGrowableBytes, kPageBytes,
          PROT_READ | PROT_WRITE, file >= 0 ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS, file, offset);
  if (page < 0) return nullptr;
  sys(SYS_munlock, page, kPageBytes);
  sys(SYS_madvise, page, kPageBytes, MADV_DONTDUMP);  // a core file must not hold the peers' bytes
  const long start =
      sys(SYS_mremap, page, kPageBytes, bytes, MREMAP_MAYMOVE | (at != nullptr ? MREMAP_FIXED : 0), at);
  if (start < 0) sys(SYS_munmap, page, kPageBytes);
  return start < 0 ? nullptr : pointer<void>(start);
}

}  // namespace nearwire::guest
