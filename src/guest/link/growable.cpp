#include "guest/link/growable.hpp"

namespace nearwire::guest {
namespace {

uintptr_t first_address;  // of place 0

long map_page(uintptr_t hint, int file, size_t offset) {
  return sys(SYS_mmap, hint, kPageBytes, PROT_READ | PROT_WRITE,
             file >= 0 ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS, file, offset);
}

// The first choice is far from where the kernel and the usual runtimes put things, and the stack's address
// lends it some of the kernel's randomness. ThreadSanitizer reserves all of that. The second choice is well
// below the kernel's own, towards which other mappings grow only slowly.
long map_page_in_place(uint32_t place, int file, size_t offset) {
  constexpr uintptr_t kQuietArea = uintptr_t{0x44} << 40;
  constexpr uintptr_t kChoices = 1 << 18;
  constexpr long kGap = long{64} << 30;
  if (first_address == 0)
    first_address =
        kQuietArea + word(__builtin_frame_address(0)) / kPageBytes % kChoices * kMostGrowableBytes;
  const uintptr_t wanted = first_address + place * kMostGrowableBytes;
  const long page = map_page(wanted, file, offset);
  if (page == word(wanted) || page < 2 * kGap) return page;
  sys(SYS_munmap, page, kPageBytes);
  first_address = page - kGap;
  return map_page(first_address + place * kMostGrowableBytes, file, offset);
}

}  // namespace

// After mlockall(MCL_FUTURE), mmap fills what it maps. So this maps one page and unlocks it, and the rest of
// the mapping inherits that.
void* map_growable(int file, size_t offset, size_t bytes, uint32_t place, void* at) {
  const long page = at != nullptr ? map_page(0, file, offset) : map_page_in_place(place, file, offset);
  if (page < 0) return nullptr;
  sys(SYS_munlock, page, kPageBytes);
  sys(SYS_madvise, page, kPageBytes, MADV_DONTDUMP);    // a core file must not hold the peers' bytes
  sys(SYS_madvise, page, kPageBytes, MADV_NOHUGEPAGE);  // the host's budget counts small pages
  const long start =
      sys(SYS_mremap, page, kPageBytes, bytes, MREMAP_MAYMOVE | (at != nullptr ? MREMAP_FIXED : 0), at);
  if (start < 0) sys(SYS_munmap, page, kPageBytes);
  return start < 0 ? nullptr : pointer<void>(start);
}

}  // namespace nearwire::guest
