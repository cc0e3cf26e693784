#include "front/loader/go_scheduler.hpp"

#include <sys/epoll.h>

#include <string_view>

#include "front/entry/frame.hpp"
#include "front/loader/held_wakes.hpp"
#include "front/loader/solo.hpp"
#include "guest/link/home.hpp"
#include "guest/link/mailbox.hpp"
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
constexpr int64_t kLately = guest::kMillisecond;

// From this release on, other threads skip their polls while one is under way, so a yield there would send
// them all to sleep.
constexpr int kFirstToPollAlone = 25;

// The clock's number is the one that pthread_getcpuclockid would give.
int64_t cpu_time_of(const void* thread) {
  constexpr uint32_t kThreadsRunTime = 6;
  uint32_t id = 0;
  if (thread != &this_thread()) {
    id = static_cast<const Thread*>(thread)->id;
    if (id == 0) id = guest::sys(SYS_getpid);
  }
  return guest::cpu_time(static_cast<clockid_t>(~id << 3 | kThreadsRunTime));
}

bool is_go_program;
bool yields_in_polls;
HeldWakes wakes;
alignas(64) constinit Solo solo{cpu_time_of};
alignas(64) guest::Atomic<int> waiting_threads;  // in runtime.futex, the monitor apart
guest::Atomic<bool> has_poller;                  // a thread sleeps in the runtime's poll
alignas(64) guest::Atomic<int64_t> wrote_at;     // to a ring, give or take a quarter of kLately

// The monitor takes processors from threads that are blocked in calls, and wakes other threads to use them.
// A program that needs this would be slowed by longer naps.
alignas(64) guest::Atomic<Thread*> monitor;
guest::Atomic<int64_t> monitor_woke_one_at;
guest::Atomic<long> monitor_rests_on;  // a futex, while the program is idle and nobody has called it to watch
uint32_t nappers;                      // a futex that is always 0, so that naps can be ended early

// Otherwise the program is idle or computing, and gets its threads at once.
bool rings_are_busy(int64_t now) {
  if (solo.fan_outs().are_likely(now)) return false;
  const bool may_be_solo = now - solo.polled_at() <= kLately && !solo.is_barred(now);
  return now - wrote_at.load() <= (may_be_solo ? Solo::kLongestSleep : kLately);
}

void nap_for(int64_t length) {
  const timespec time{0, length};
  guest::sys(SYS_futex, &nappers, FUTEX_WAIT_PRIVATE, 0, &time);
}

void end_naps() {
  guest::sys(SYS_futex, &nappers, FUTEX_WAKE_PRIVATE, INT32_MAX);
}

wire::Vigil& vigil() {
  return guest::mailbox->home.vigil;
}

void release_wakes() {
  const bool was_solo = solo.end();
  wakes.release();
  if (!was_solo) return;
  end_naps();
  vigil().alarms.fetch_add(1);
  guest::sys(SYS_futex, &vigil().alarms, FUTEX_WAKE, 1);
}

void note_work(const Thread& thread, int64_t now) {
  if (solo.overruns(&thread, now) && solo.is_on()) release_wakes();
}

// Those that wait on none of the runtime's futexes, the monitor apart.
int threads_awake() {
  int threads = 0;
  for (const Thread* each = guest::newest_thread(); each != nullptr; each = each->older)
    threads += each->is_taken ? 1 : 0;
  return threads - waiting_threads.load() - 1;
}

// A thread in any other call could come back unseen, and ready goroutines that nobody would be woken for.
bool is_alone_with_monitor() {
  return threads_awake() == 1;
}

void count_threads_at_work(int64_t now) {
  const auto at_work = [] { return threads_awake() - (has_poller.load() ? 1 : 0); };
  solo.fan_outs().sample(now, at_work, guest::process_cpu_time);
}

// A program that needs more threads needs more cores.
void leave_home_if_barred(int64_t now) {
  if (&this_thread() == monitor.load() && (solo.is_barred(now) || solo.fan_outs().may_be_starting(now)))
    guest::leave_home();
}

void watch_solo(int64_t began_at) {
  for (Solo::Watch watch(solo, began_at); !guest::signal_is_held();) {
    wire::Vigil& shared = vigil();
    const uint32_t alarms = shared.alarms.load();
    if (!solo.is_on()) return;
    const bool has_vigil = shared.is_kept.exchange(0) != 0;
    const timespec nap{0, watch.look(guest::rough_now(), guest::process_cpu_time(), has_vigil)};
    if (nap.tv_nsec == 0) return;
    guest::sys(SYS_futex, &shared.alarms, FUTEX_WAIT, alarms, &nap);
  }
}

// The monitor's nap lasts as long as a solo does.
void stretch_nap(int64_t length, int64_t now) {
  if (now - monitor_woke_one_at.load() <= kLately) return nap_for(length);
  nap_for(kStretchedNap);
  if (&this_thread() != monitor.load()) return;
  solo.weigh(now, guest::process_cpu_time);
  if (solo.is_on()) watch_solo(now);
  solo.end();
  leave_home_if_barred(guest::rough_now());
}

std::optional<long> take_nap(const guest::Call& call) {
  const timespec& length = *guest::pointer<timespec>(call.arg[0]);
  const int64_t now = guest::rough_now();
  if (&this_thread() == monitor.load()) count_threads_at_work(now);
  leave_home_if_barred(now);
  if (length.tv_sec != 0 || !rings_are_busy(now)) return {};
  if (length.tv_nsec == kShortNap && monitor.load() == nullptr) monitor.store(&this_thread());
  if (length.tv_nsec > kShortNap && !(&this_thread() == monitor.load() && solo.is_on())) return {};
  wakes.watch_during([&] { stretch_nap(std::min(length.tv_nsec, kShortNap), now); });
  return 0;
}

// The collector waits in steps of this length for every processor to stop, and a stealer naps with one.
bool waits_for_all_processors(const guest::Call& call) {
  constexpr int64_t kStep = 100 * guest::kMicrosecond;
  const timespec* time = guest::pointer<timespec>(call.arg[3]);
  return time != nullptr && time->tv_sec == 0 && time->tv_nsec == kStep;
}

// The first turn after a rest makes its wake-ups before the monitor is up. So its watch begins with its call.
void call_monitor(long futex) {
  wakes.begin_watch();
  if (!monitor_rests_on.replace(futex, 0)) wakes.end_watch();
}

long rest(const guest::Call& call) {
  count_threads_at_work(guest::rough_now());
  monitor_rests_on.store(call.arg[0]);
  const long result = block(call);
  if (monitor_rests_on.exchange(0) == 0) {
    stretch_nap(0, guest::rough_now());
    wakes.end_watch();
  }
  return result;
}

long take_wait(const guest::Call& call) {
  solo.note_wait();
  const bool stops_all = waits_for_all_processors(call);
  if (stops_all) solo.fan_outs().note_collection(guest::rough_now());
  if (stops_all) guest::leave_home();  // a collection runs on every core
  release_wakes();
  if (stops_all) end_naps();
  if (&this_thread() == monitor.load()) return call.arg[3] != 0 ? rest(call) : block(call);
  waiting_threads.fetch_add(1);
  const long result = block(call);
  waiting_threads.fetch_sub(1);
  if (solo.is_on()) release_wakes();
  return result;
}

// The call lies on the program's stack, which for Go's signal handlers is the alternate one.
bool is_from_signal_handler(const guest::Call& call, const Thread& thread) {
  return guest::word(&call) - thread.alternate_stack < thread.alternate_size;
}

bool hold_wake(const guest::Call& call) {
  const Thread& thread = this_thread();
  const int64_t now = guest::rough_now();
  if (&thread == monitor.load()) return monitor_woke_one_at.store_release(now), false;
  if (is_from_signal_handler(call, thread)) return false;
  note_work(thread, now);
  if (call.arg[0] != monitor_rests_on.load()) return wakes.hold(call.arg[0]);
  if (solo.may_play(&thread, now) && rings_are_busy(now)) call_monitor(call.arg[0]);
  return false;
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
  if (count == 0 && yields_in_polls && !solo.is_on() && guest::give_way())
    count = guest::try_short_wait(call, thread);
  state.polls_loosely = false;
  return count;
}

// A thread that finds a timer sooner than the poll's timeout breaks the poll, by a pipe or an eventfd. The
// timeout of the next may miss that timer too. Most other events have EPOLLOUT.
long sleep_in_poll(const guest::Call& call, Thread& thread, int64_t now) {
  const int64_t timeout = guest::Deadline::milliseconds(call.arg[3]);
  if (!solo.begin_sleep(&thread, timeout, now, is_alone_with_monitor)) release_wakes();
  if (vigil().turn.load() != 0) vigil().turn.store_release(0);
  has_poller.store_release(true);
  const long count = guest::try_short_wait(call, thread);
  has_poller.store_release(false);
  const auto may_be_break = [](const epoll_event& event) { return event.events == EPOLLIN; };
  const epoll_event* events = guest::pointer<epoll_event>(call.arg[1]);
  if (count < 0 || std::any_of(events, events + count, may_be_break)) solo.doubt();
  return count;
}

}  // namespace

bool leads_to_scheduler_call(Code code) {
  const std::string_view bytes(reinterpret_cast<const char*>(code.data()), code.size());
  return is_go_program && (bytes.ends_with(kBeforeFutex) || bytes.ends_with(kBeforeNap));
}

std::optional<long> take_scheduler_call(const guest::Call& call) {
  if (call.number == SYS_nanosleep) return take_nap(call);
  if (call.arg[1] == FUTEX_WAIT_PRIVATE) return take_wait(call);
  if (call.arg[1] == FUTEX_WAKE_PRIVATE && call.arg[2] == 1 && hold_wake(call)) return 1;
  return {};
}

void follow_go_scheduler(int release) {
  is_go_program = true;
  yields_in_polls = release < kFirstToPollAlone;
}

extern "C" long nearwire_watch_short_write(const guest::Call& call, Thread& thread) {
  if (is_go_program && guest::word_at(call.arg[0]).path() == guest::Path::kRing) {
    const int64_t now = guest::rough_now();
    if (now - wrote_at.load() > kLately / 4) wrote_at.store_release(now);
    solo.fan_outs().note_write();
    note_work(thread, now);
  }
  return guest::try_short_write(call, thread);
}

extern "C" long nearwire_watch_short_wait(const guest::Call& call, Thread& thread) {
  if (!is_go_program) return guest::try_short_wait(call, thread);
  const bool may_sleep = static_cast<int>(call.arg[3]) != 0;
  if (!is_runtimes_poll(call)) {
    if (may_sleep) release_wakes();
    return guest::try_short_wait(call, thread);
  }
  const int64_t now = guest::rough_now();
  note_work(thread, now);
  const long count = may_sleep ? sleep_in_poll(call, thread, now) : poll_before_parking(call, thread);
  solo.begin_turn(&thread, guest::rough_now());
  if (solo.is_on()) {
    vigil().turn.store_release(static_cast<uint32_t>(now) | 1);
    vigil().is_wanted.store_release(1);
  }
  return count;
}

}  // namespace nearwire::front
