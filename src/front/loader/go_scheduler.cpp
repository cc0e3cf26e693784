#include "front/loader/go_scheduler.hpp"

#include <string_view>

#include "front/entry/calls.hpp"
#include "front/loader/held_wakes.hpp"

namespace nearwire::front {
namespace {

using namespace std::string_view_literals;

// mov 0x28(%rsp), %r9d; mov $SYS_futex, %eax
constexpr auto kBeforeFutex = "\x44\x8b\x4c\x24\x28\xb8\xca\0\0\0"sv;
// mov %rsp, %rdi; mov $0, %esi; mov $SYS_nanosleep, %eax
constexpr auto kBeforeNap = "\x48\x89\xe7\xbe\0\0\0\0\xb8\x23\0\0\0"sv;

constexpr int64_t kShortNap = 20 * guest::kMicrosecond;
// A program that has written nothing for this long is idle or computing, and gets its threads at once.
constexpr int64_t kLately = 100 * guest::kMicrosecond;

HeldWakes wakes;
alignas(64) guest::Atomic<int64_t> wrote_at;  // to a ring, give or take a quarter of kLately

std::optional<long> take_nap(const guest::Call& call) {
  const timespec& length = *guest::pointer<timespec>(call.arg[0]);
  if (length.tv_sec != 0 || length.tv_nsec > kShortNap || guest::rough_now() - wrote_at.load() > kLately)
    return {};
  long result = 0;
  wakes.watch_during([&] { result = guest::make(call); });
  return result;
}

void note_write(long descriptor) {
  if (guest::word_at(descriptor).path() == guest::Path::kDirect) return;
  if (const int64_t now = guest::rough_now(); now - wrote_at.load() > kLately / 4)
    wrote_at.store_release(now);
}

void keep_scheduler_informed(const guest::Call& call) {
  if (call.number == SYS_write || call.number == SYS_writev) note_write(call.arg[0]);
  if (call.number == SYS_epoll_pwait && static_cast<int>(call.arg[3]) != 0) wakes.release();
}

}  // namespace

bool leads_to_scheduler_call(Code code) {
  const std::string_view bytes(reinterpret_cast<const char*>(code.data()), code.size());
  return observe_call != nullptr && (bytes.ends_with(kBeforeFutex) || bytes.ends_with(kBeforeNap));
}

std::optional<long> take_scheduler_call(const guest::Call& call) {
  if (call.number == SYS_nanosleep) return take_nap(call);
  if (call.arg[1] == FUTEX_WAKE_PRIVATE && call.arg[2] == 1) {
    if (wakes.hold(call.arg[0])) return 1;
  } else {
    wakes.release();
  }
  return {};
}

void follow_go_scheduler() {
  observe_call = keep_scheduler_informed;
}

}  // namespace nearwire::front
