#include "guest/socket/turn.hpp"

#include "guest/sys/deadline.hpp"
#include "protocol/channel/waking.hpp"

namespace nearwire::guest {
namespace {

// Longer than a call takes that neither sleeps nor faults.
constexpr int64_t kSpin = 3 * kMicrosecond;

}  // namespace

bool TurnLock::try_for(int64_t patience) {
  if (try_take()) return true;
  for (const int64_t start = rough_now(); taken_.load() != 0 || !try_take();) {
    const int64_t waited = rough_now() - start;
    if (waited >= patience) return false;
    waited < kSpin ? __builtin_ia32_pause() : nap(waited);
  }
  return true;
}

// After the barrier, either the holder's store is visible here, or its look at the flags is still to come.
bool TurnLock::take_or_leave_chore() {
  if (try_for(kSpin)) return true;
  leave_chore();
  if (!sync_notes()) nap(100 * kMicrosecond);
  return try_take();
}

// Taking a turn is a barrier by itself, so a free one needs none.
bool TurnLock::await_fresh_descriptors(int64_t patience) {
  channel::fence();
  if (taken_.load() == 0) return true;
  leave_chore();
  const bool is_synced = sync_notes();
  if (!is_synced) nap(100 * kMicrosecond);
  uses_descriptors_.replace(kUses, kUsesOld);
  for (const int64_t start = rough_now();
       is_synced ? uses_descriptors_.load() == kUsesOld : taken_.load() != 0;) {
    const int64_t waited = rough_now() - start;
    if (waited >= patience) return false;
    waited < kSpin ? __builtin_ia32_pause() : nap(std::min(waited, kMillisecond));
  }
  return true;
}

// A wake-up can be missed only by a holder that ends its turn as the flag goes up. So only the first sleep
// after that needs a time limit.
void TurnLock::wait() {
  while (!try_for(kSpin)) {
    const uint32_t wanted = wanted_.fetch_or(kSleepers) | kSleepers;
    const uint32_t expected = wanted << 16 | uses_descriptors_.load() << 8 | 1;
    if (sys(SYS_futex, this, FUTEX_WAIT_PRIVATE, expected, TimeLimit(kMillisecond).argument()) ==
            -ETIMEDOUT &&
        sys(SYS_futex, this, FUTEX_WAIT_PRIVATE, expected, TimeLimit(kSecond).argument()) == -ETIMEDOUT)
      exit_if_orphaned();
  }
}

bool TurnLock::serve_others() {
  const uint16_t wanted = wanted_.exchange(0);
  if ((wanted & kSleepers) != 0) sys(SYS_futex, this, FUTEX_WAKE_PRIVATE, INT32_MAX);
  return (wanted & kChore) != 0;
}

}  // namespace nearwire::guest
