#include "guest/sys/standard_numbers.hpp"

#include <fcntl.h>

#include "guest/sys/descriptors.hpp"
#include "guest/sys/lock.hpp"

namespace nearwire::guest {
namespace {

constexpr int64_t kNap = 20 * kMicrosecond;
// A call takes its number first. One that lasts this long has one, and sleeps, as for a FIFO.
constexpr int64_t kLongestCall = kSecond;
// The same, where no standard number is at stake.
constexpr int64_t kUsualCall = kMillisecond;

Atomic<uint32_t> programs_calls;
Atomic<int64_t> last_began_at;
Atomic<uint32_t> guests_calls;

bool shares_table() {
  return *channel::single_threaded == 0 && !in_vfork_child(front::this_thread());
}

bool is_any_closed() {
  for (int number = 0; number < kStandardNumbers; ++number) {
    if (sys(SYS_fcntl, number, F_GETFD) < 0) return true;
  }
  return false;
}

}  // namespace

ProgramTakesNumber::ProgramTakesNumber() : is_counted_(shares_table()) {
  if (!is_counted_) return;
  const int64_t began_at = rough_now();
  const auto must_wait = [&] {
    return guests_calls.load() != 0 && rough_now() - began_at < 2 * kLongestCall;
  };
  for (;;) {
    last_began_at.store_release(rough_now());
    programs_calls.fetch_add(1);
    if (!must_wait()) return;
    programs_calls.fetch_sub(1);
    while (must_wait()) nap(kNap);
  }
}

ProgramTakesNumber::~ProgramTakesNumber() {
  if (is_counted_) programs_calls.fetch_sub(1);
}

// A call that is under way can count on a number only if that was closed before it began.
GuestTakesNumbers::GuestTakesNumbers() : is_counted_(shares_table()) {
  if (!is_counted_) return;
  guests_calls.fetch_add(1);
  for (; programs_calls.load() != 0; nap(kNap)) {
    const int64_t age = rough_now() - last_began_at.load();
    if (age >= kLongestCall || (age >= kUsualCall && !is_any_closed())) return;
  }
}

GuestTakesNumbers::~GuestTakesNumbers() {
  if (!is_counted_) return;
  guests_calls.fetch_sub(1);
  if (const auto tell = __atomic_load_n(&after_guest_had_numbers, __ATOMIC_SEQ_CST)) tell();
}

long GuestTakesNumbers::move_far(long descriptor) const {
  if (!is_counted_ || descriptor < 0) return descriptor;
  const long moved = brief_copy(static_cast<int>(descriptor));
  if (moved < 0) return move_aside(descriptor);
  sys(SYS_close, descriptor);
  return moved;
}

long GuestTakesNumbers::move_aside(long descriptor) const {
  if (!is_counted_ || descriptor < 0 || descriptor >= kStandardNumbers) return descriptor;
  const long moved = sys(SYS_fcntl, descriptor, F_DUPFD_CLOEXEC, kStandardNumbers);
  if (moved < 0) return descriptor;
  sys(SYS_close, descriptor);
  return moved;
}

void forget_number_takers() {
  if (programs_calls.load() != 0) programs_calls.store(0);
  if (guests_calls.load() != 0) guests_calls.store(0);
}

}  // namespace nearwire::guest
