#include "front/entry/spare_stacks.hpp"

#include "front/common/maps_line.hpp"
#include "front/common/system.hpp"
#include "guest/guest.hpp"
#include "guest/sys/signals.hpp"

namespace nearwire::front {
namespace {

using guest::kSpareStack;
using guest::Thread;

// Their flags keep them from merging with the program's mappings.
bool holds_spare_stack(const MapsLine& line) {
  for (const Thread* thread = guest::newest_thread(); thread != nullptr; thread = thread->older) {
    if (reinterpret_cast<uintptr_t>(thread->spare_stack) - 1 - line.begin < line.end - line.begin)
      return true;
  }
  return false;
}

// Until `visit` returns false. Returns whether it saw them all.
template <typename Visit>
bool for_each_programs_mapping(Visit visit) {
  Lines lines("/proc/self/maps");
  while (lines.next()) {
    if (const MapsLine line(lines.text()); !holds_spare_stack(line) && !visit(line.pages())) return false;
  }
  return !lines.failed();
}

bool program_fits_in_limit() {
  rlimit limit{};
  size_t size = 0;
  return sys(SYS_prlimit64, 0, RLIMIT_MEMLOCK, nullptr, &limit) == 0 &&
         for_each_programs_mapping([&](Code pages) { return (size += pages.size()) <= limit.rlim_cur; });
}

// Like mlockall, this overlooks pages that cannot be filled.
bool lock_one_by_one(guest::Call call) {
  const int flags = (call.arg[0] & MCL_ONFAULT) != 0 ? MLOCK_ONFAULT : 0;
  call.arg[0] &= ~MCL_CURRENT;
  if ((call.arg[0] & MCL_FUTURE) != 0 && guest::make(call) != 0) return false;
  return for_each_programs_mapping([flags](Code pages) {
    const long result = sys(SYS_mlock2, pages.data(), pages.size(), flags);
    return result == 0 || result == -ENOMEM;
  });
}

}  // namespace

// After mlockall(MCL_FUTURE) a new mapping is locked, but one that grows keeps its own flags.
uint8_t* map_spare_stack() {
  const long page = sys(SYS_mmap, guest::quiet_address(kSpareStack), kPage, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (page < 0) return nullptr;
  sys(SYS_munlock, page, kPage);
  sys(SYS_madvise, page, kPage, MADV_NOHUGEPAGE);  // it merges with its neighbours
  const long bottom = sys(SYS_mremap, page, kPage, kSpareStack, MREMAP_MAYMOVE);
  if (bottom < 0) sys(SYS_munmap, page, kPage);
  return bottom < 0 ? nullptr : guest::pointer<uint8_t>(bottom) + kSpareStack;
}

// The kernel refuses if the whole address space is over the limit.
long lock_programs_memory(const guest::Call& call) {
  if ((call.arg[0] & MCL_CURRENT) == 0) return guest::kPass;
  guest::dispatch(call);  // which only prepares for it
  long result = guest::make(call);
  if (result != 0 && result != -ENOMEM) return result;
  for (const Thread* thread = guest::newest_thread(); thread != nullptr; thread = thread->older) {
    if (thread->spare_stack != nullptr) sys(SYS_munlock, thread->spare_stack - kSpareStack, kSpareStack);
  }
  if (result == -ENOMEM && program_fits_in_limit() && lock_one_by_one(call)) result = 0;
  return result;
}

}  // namespace nearwire::front
