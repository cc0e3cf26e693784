#include "guest/link/tap.hpp"

#include <fcntl.h>

#include <utility>

#include "guest/link/notices.hpp"
#include "guest/sys/standard_numbers.hpp"

namespace nearwire::guest {
namespace {

// From the mailbox. A forked child's is blank, so the child goes by its parent's.
uint32_t first_port;
uint32_t first_filled;

TapMemory* make_tap() {
  if (const uint32_t filled = mailbox->tap_filled.load())
    first_filled = filled, first_port = mailbox->tap_port.load();
  if (!file_may_hold(sizeof(TapMemory))) return nullptr;
  const GuestTakesNumbers taking;
  const long file = sys(SYS_memfd_create, wire::kTapName, MFD_CLOEXEC | MFD_ALLOW_SEALING);
  if (file < 0) return nullptr;
  const bool is_ready = sys(SYS_ftruncate, file, sizeof(TapMemory)) == 0 &&
                        sys(SYS_fcntl, file, F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_SEAL) == 0;
  void* const memory = is_ready ? map_memory(sizeof(TapMemory), MAP_SHARED, static_cast<int>(file)) : nullptr;
  sys(SYS_close, file);
  auto* const made = static_cast<TapMemory*>(memory);
  if (made == nullptr) return nullptr;
  made->port.store(first_port);
  made->filled.store(first_filled);
  made->until.store(__builtin_ia32_rdtsc() + wire::Tap::kLease);
  return made;
}

void unmap_tap() {
  sys(SYS_munmap, std::exchange(tap, nullptr), sizeof(TapMemory));
}

}  // namespace

bool renew_tap(bool is_wanted) {
  const Locked locked(tap_lock);
  if (tap != nullptr && !tap_is_live()) {
    tap->until.store(0);
    unmap_tap();
  }
  if (tap == nullptr && is_wanted) tap = make_tap();
  return tap != nullptr;
}

void drop_parents_tap() {
  if (tap_is_live()) post_notice(wire::kTapNotice);
  unmap_tap();
}

}  // namespace nearwire::guest
