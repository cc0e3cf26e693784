#include "front/loader/go_scheduler.hpp"

#include <string_view>

#include "front/entry/frame.hpp"
#include "front/loader/held_wakes.hpp"
#include "guest/link/home.hpp"
#include "guest/link/spin.hpp"
#include "guest/socket/short_path.hpp"

namespace nearwire::front {
namespace {

using namespace std::string_view_literals;

// mov 0x28(%rsp), %r9d; mov $SYS_futex, %eax
constexpr auto kBeforeFutex = "\x44\x8b\x4c\x24\x28\xb8\xca\0\0\0"sv;
// mov %rsp, %rdi; mov $0, %esi; mov $SYS_nanosleep, %eax
constexpr auto kBeforeNap = "\x48\x89\xe7\xbe\0\0\0\0\xb8\x23\0\0\0"sv;

// The monitor thread's shortest nap. A thread that is about to steal a goroutine takes a shorter one.
constexpr int64_t kShortNap = 20 * guest::kMicrosecond;
constexpr int64_t kStretchedNap = 200 * guest::kMicrosecond;
// A program that has written nothing for this long is idle or computing, and gets its threads at once.
constexpr int64_t kLately = guest::kMillisecond;

// From this release on, other threads skip their polls while one is under way, so a yield there would send
// them all to sleep.
constexpr int kFirstToPollAlone = 25;

bool is_go_program;
bool yields_in_polls;
HeldWakes wakes;
alignas(64) guest::Atomic<int64_t> wrote_at;  // to a ring, give or take a quarter of kLately

// The monitor takes processors from threads that are blocked in calls, and wakes other threads to use them.
// A program that needs this would be slowed by longer naps.
alignas(64) guest::Atomic<Thread*> monitor;
guest::Atomic<int64_t> monitor_woke_one_at;
uint32_t nappers;  // a futex that is always 0, so that naps can be ended early

std::optional<long> take_nap(const guest::Call& call) {
  const timespec& length = *guest::pointer<timespec>(call.arg[0]);
  const int64_t now = guest::rough_now();
  if (length.tv_sec != 0 || length.tv_nsec > kShortNap || now - wrote_at.load() > kLately) return {};
  if (length.tv_nsec == kShortNap && monitor.load() == nullptr) monitor.store(&this_thread());
  const bool stretches = now - monitor_woke_one_at.load() > kLately;
  const timespec time{0, stretches ? kStretchedNap : length.tv_nsec};
  wakes.watch_during([&] { guest::sys(SYS_futex, &nappers, FUTEX_WAIT_PRIVATE, 0, &time); });
  return 0;
}

// The collector waits in steps of this length for every processor to stop, and a stealer naps with one.
bool waits_for_all_processors(const guest::Call& call) {
  constexpr int64_t kStep = 100 * guest::kMicrosecond;
  const timespec* time = guest::pointer<timespec>(call.arg[3]);
  return call.arg[1] == FUTEX_WAIT_PRIVATE && time != nullptr && time->tv_sec == 0 && time->tv_nsec == kStep;
}

// Go's libraries give a program epoll_wait, and only the runtime calls epoll_pwait with this array.
bool is_runtimes_poll(const guest::Call& call) {
  constexpr int kRuntimesArray = 128;
  return call.number == SYS_epoll_pwait && static_cast<int>(call.arg[2]) == kRuntimesArray &&
         call.arg[4] == 0;
}

// Whatever this misses, the runtime finds in the blocking poll that it makes before it goes idle.
long poll_before_parking(const guest::Call& call, Thread& thread) {
  guest::WaitState& state = thread.waits;
  state.polls_loosely = true;
  long count = guest::try_short_wait(call, thread);
  if (count == 0 && yields_in_polls && guest::give_way()) count = guest::try_short_wait(call, thread);
  state.polls_loosely = false;
  return count;
}

}  // namespace

bool leads_to_scheduler_call(Code code) {
  const std::string_view bytes(reinterpret_cast<const char*>(code.data()), code.size());
  return is_go_program && (bytes.ends_with(kBeforeFutex) || bytes.ends_with(kBeforeNap));
}

std::optional<long> take_scheduler_call(const guest::Call& call) {
  if (call.number == SYS_nanosleep) return take_nap(call);
  if (call.arg[1] == FUTEX_WAKE_PRIVATE && call.arg[2] == 1) {
    if (&this_thread() == monitor.load()) {
      monitor_woke_one_at.store_release(guest::rough_now());
    } else if (wakes.hold(call.arg[0])) {
      return 1;
    }
  } else {
    wakes.release();
    if (waits_for_all_processors(call)) guest::sys(SYS_futex, &nappers, FUTEX_WAKE_PRIVATE, INT32_MAX);
  }
  return {};
}

void follow_go_scheduler(int release) {
  is_go_program = true;
  yields_in_polls = release < kFirstToPollAlone;
  guest::refuse_placement();  // a collection or a fan-out needs many cores at once
}

extern "C" long nearwire_watch_short_write(const guest::Call& call, Thread& thread) {
  if (is_go_program && guest::word_at(call.arg[0]).path() == guest::Path::kRing) {
    if (const int64_t now = guest::rough_now(); now - wrote_at.load() > kLately / 4)
      wrote_at.store_release(now);
  }
  return guest::try_short_write(call, thread);
}

extern "C" long nearwire_watch_short_wait(const guest::Call& call, Thread& thread) {
  if (is_go_program && static_cast<int>(call.arg[3]) != 0) {
    wakes.release();
  } else if (is_go_program && is_runtimes_poll(call)) {
    return poll_before_parking(call, thread);
  }
  return guest::try_short_wait(call, thread);
}

}  // namespace nearwire::front
