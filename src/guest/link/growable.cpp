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

void* map_first_page(int file, size_t offset, uint32_t place, void* at) {
  const long start = at != nullptr ? word(at) : word(first_address() + place * kMostGrowableBytes);
  const long page = sys(SYS_mmap, start, kPageBytes, PROT_READ | PROT_WRITE,
                        MAP_SHARED | (at != nullptr ? MAP_FIXED : 0), file, offset);
  if (page < 0) return nullptr;
  // The pages that are added later inherit both of these. A core file must not hold the peers' bytes.
  sys(SYS_munlock, page, kPageBytes);
  sys(SYS_madvise, page, kPageBytes, MADV_DONTDUMP);
  return pointer<void>(page);
}

}  // namespace nearwire::guest
