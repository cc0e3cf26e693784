#include "front/loader/go_scheduler.hpp"

#include <bit>
#include <string_view>

#include "front/entry/frame.hpp"
#include "front/loader/held_wakes.hpp"
#include "front/loader/watchdog.hpp"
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
// A turn that has written nothing for this long gets them too, and so does any that has lasted for kLately.
constexpr int64_t kLongestSilence = 250 * guest::kMicrosecond;
// Over all the turns and idle spells in which no held thread is needed.
constexpr int64_t kLongestHold = 50 * guest::kMillisecond;

// From this release on, other threads skip their polls while one is under way, so a yield there would send
// them all to sleep.
constexpr int kFirstToPollAlone = 25;

bool is_go_program;
bool yields_in_polls;
HeldWakes wakes;
alignas(64) guest::Atomic<int64_t> wrote_at;  // to a ring, give or take a quarter of kLongestSilence

// The monitor takes processors from threads that are blocked in calls, and wakes other threads to use them.
// A program that needs this would be slowed by longer naps.
alignas(64) guest::Atomic<Thread*> monitor;
guest::Atomic<int64_t> monitor_woke_one_at;
uint32_t nappers;  // a futex that is always 0, so that naps can be ended early

// While the monitor waits for it, it is set unless the program is idle: all its other threads sleep.
alignas(64) Watchdog watchdog;
guest::Atomic<bool> monitor_awaits_watchdog;
guest::Atomic<bool> is_idle;
guest::Atomic<bool> has_thread_waited;  // on a futex, since it was last idle
guest::Atomic<int> sleepers;            // in the runtime's futex or its poll
guest::Atomic<int64_t> idle_until;
guest::Atomic<int64_t> watchdog_set_at;
guest::Atomic<int64_t> poll_ended_at;
guest::Atomic<bool> was_poll_short;
// A bit for each of the last turns that wrote, which is set if it was silent for too long before that.
guest::Atomic<uint8_t> late_writes;

// Such a program would wait for the watchdog in most turns.
bool mostly_computes() {
  return std::popcount(late_writes.load()) > 5;
}

// How much more time it has lately spent in busy spells of over kLately than outside them.
guest::Atomic<int64_t> excess_of_long_spells;
guest::Atomic<int64_t> spell_ended_at;
guest::Atomic<int64_t> spell_began_at;

// As the last thread goes to sleep. True if one thread has been enough for most of the time.
bool end_busy_spell(int64_t now) {
  constexpr int64_t kMostExcess = 20 * guest::kMillisecond;
  const int64_t length = now - spell_began_at.load();
  const int64_t change = (length > kLately ? 2 * length : 0) - (now - spell_ended_at.exchange(now));
  excess_of_long_spells.store_release(
      std::clamp(excess_of_long_spells.load() + change, -kMostExcess, kMostExcess));
  return excess_of_long_spells.load() <= 0;
}

// A thread in any other call could come back unseen.
bool do_all_sleep() {
  return sleepers.load() + 1 == guest::count_of_taken_records();
}

void set_watchdog(int64_t now) {
  watchdog_set_at.store_release(now);
  watchdog.set(kLongestSilence);
}

void end_idleness() {
  if (!is_idle.load() || !is_idle.exchange(false) || guest::is_sandboxed()) return;
  idle_until.store_release(guest::rough_now());
  set_watchdog(idle_until.load());
}

// A thread that wakes meanwhile either sees the flag or is seen here.
void become_idle() {
  watchdog.stop();
  has_thread_waited.store_release(false);
  is_idle.store(true);
  if (!do_all_sleep()) end_idleness();
}

void await_watchdog() {
  is_idle.store(false);
  set_watchdog(guest::rough_now());
  monitor_awaits_watchdog.store(true);
  if (wakes.count() == 0 && do_all_sleep()) become_idle();
  if (Watchdog::await(kLongestHold) && guest::rough_now() - wrote_at.load() > kLongestSilence)
    wrote_at.store_release(0);
  monitor_awaits_watchdog.store(false);
}

// A thread that has run out of work looks at other processors' timers and queues only if under half of those
// that are not idle belong to searchers, and at most one held thread is a searcher. So with two held it
// misses nothing. One that has just begun to wait may be waiting for a lock, with work of its own.
bool may_stay_held(long count) {
  return count == 0 || (count >= 2 && !has_thread_waited.load());
}

template <typename Sleep>
long as_sleeper(Sleep sleep) {
  sleepers.fetch_add(1);
  const bool may_idle = do_all_sleep() && end_busy_spell(guest::rough_now()) && !mostly_computes() &&
                        monitor_awaits_watchdog.load();
  if (may_idle && may_stay_held(wakes.count())) {
    become_idle();
  } else {
    wakes.release();
  }
  const long result = sleep();
  sleepers.fetch_sub(1);
  if (spell_began_at.load() <= spell_ended_at.load()) spell_began_at.store_release(guest::rough_now());
  end_idleness();
  return result;
}

// A turn that has just begun counts too, if earlier ones have written.
bool are_rings_busy(int64_t now) {
  const int64_t silence = now - wrote_at.load();
  if (mostly_computes()) return silence <= kLongestSilence;
  return silence <= kLately || (silence <= kLongestHold && now - poll_ended_at.load() <= kLongestSilence);
}

// The monitor never has a home. A turn that has fallen silent may be a fan-out or a collection, which needs
// many cores at once.
void leave_home_if_silent() {
  const int64_t heard_at = std::max({wrote_at.load(), poll_ended_at.load(), spell_began_at.load()});
  if (guest::rough_now() - heard_at > kLongestSilence && !do_all_sleep()) guest::leave_home();
}

std::optional<long> take_nap(const guest::Call& call) {
  const timespec& asked = *guest::pointer<timespec>(call.arg[0]);
  const int64_t now = guest::rough_now();
  const bool is_monitor = &this_thread() == monitor.load();
  if (is_monitor) leave_home_if_silent();
  // The monitor's naps grow while it finds nothing to do, and would have begun anew after an idle spell.
  const bool begins_anew = is_monitor && now - idle_until.load() < 4 * kLately;
  const int64_t length = begins_anew ? kShortNap : asked.tv_sec * guest::kSecond + asked.tv_nsec;
  if (length > kShortNap) return {};
  if (!are_rings_busy(now)) return begins_anew ? std::optional((guest::nap(length), 0L)) : std::nullopt;
  if (length == kShortNap && monitor.load() == nullptr) {
    monitor.store(&this_thread());
    guest::step_out();
  }
  const bool stretches = now - monitor_woke_one_at.load() > kLately;
  wakes.watch_during([&] {
    if (is_monitor && stretches && watchdog.open()) return await_watchdog(), leave_home_if_silent();
    const timespec time{0, stretches ? kStretchedNap : length};
    guest::sys(SYS_futex, &nappers, FUTEX_WAIT_PRIVATE, 0, &time);
  });
  return 0;
}

// The collector waits in steps of this length for every processor to stop, and a stealer naps with one.
bool waits_for_all_processors(const guest::Call& call) {
  constexpr int64_t kStep = 100 * guest::kMicrosecond;
  const timespec* time = guest::pointer<timespec>(call.arg[3]);
  return time != nullptr && time->tv_sec == 0 && time->tv_nsec == kStep;
}

// Go's libraries give a program epoll_wait, and only the runtime calls epoll_pwait with this array.
bool is_runtimes_poll(const guest::Call& call) {
  constexpr int kRuntimesArray = 128;
  return call.number == SYS_epoll_pwait && static_cast<int>(call.arg[2]) == kRuntimesArray &&
         call.arg[4] == 0;
}

// Whatever this misses, the runtime finds in the blocking poll that it makes before it goes idle.
long poll_before_parking(const guest::Call& call, Thread& thread) {
  if (&thread == monitor.load()) guest::stay_free(thread);
  guest::WaitState& state = thread.waits;
  state.polls_loosely = true;
  long count = guest::try_short_wait(call, thread);
  if (count == 0 && yields_in_polls && guest::give_way()) count = guest::try_short_wait(call, thread);
  state.polls_loosely = false;
  return count;
}

// Where answers come within a spin, stopping and setting the watchdog would cost more than a request.
long sleep_in_poll(const guest::Call& call, Thread& thread) {
  const auto poll = [&] { return guest::try_short_wait(call, thread); };
  const int64_t began_at = guest::rough_now();
  const long count = was_poll_short.load() ? (wakes.release(), poll()) : as_sleeper(poll);
  poll_ended_at.store_release(guest::rough_now());
  was_poll_short.store_release(poll_ended_at.load() - began_at < kShortNap);
  return count;
}

std::optional<long> take_wait(const guest::Call& call) {
  has_thread_waited.store(true);
  if (waits_for_all_processors(call)) guest::sys(SYS_futex, &nappers, FUTEX_WAKE_PRIVATE, INT32_MAX);
  if (&this_thread() == monitor.load()) return wakes.release(), std::nullopt;
  return as_sleeper([&] { return block(call); });
}

// The call lies on the program's stack, which for Go's signal handlers is the alternate one. The thread that
// such a handler wakes has no processor, and nobody else would do its work.
bool hold_wake(const guest::Call& call, const Thread& thread) {
  if (&thread == monitor.load()) return monitor_woke_one_at.store_release(guest::rough_now()), false;
  return guest::word(&call) - thread.alternate_stack >= thread.alternate_size && wakes.hold(call.arg[0]);
}

void note_write(int64_t now) {
  const int64_t turn_began_at = poll_ended_at.load();
  const bool is_first = wrote_at.load() < turn_began_at;
  if (is_first)
    late_writes.store_release(late_writes.load() << 1 | (now - turn_began_at > kLongestSilence ? 1 : 0));
  if (is_first || now - wrote_at.load() > kLongestSilence / 4) wrote_at.store_release(now);
  if (now - idle_until.load() < kLately - kLongestSilence &&
      now - watchdog_set_at.load() > kLongestSilence / 4 && monitor_awaits_watchdog.load())
    set_watchdog(now);
}

}  // namespace

bool leads_to_scheduler_call(Code code) {
  const std::string_view bytes(reinterpret_cast<const char*>(code.data()), code.size());
  return is_go_program && (bytes.ends_with(kBeforeFutex) || bytes.ends_with(kBeforeNap));
}

std::optional<long> take_scheduler_call(const guest::Call& call) {
  if (call.number == SYS_nanosleep) return take_nap(call);
  if (call.arg[1] == FUTEX_WAIT_PRIVATE) return take_wait(call);
  if (call.arg[1] == FUTEX_WAKE_PRIVATE && call.arg[2] == 1 && hold_wake(call, this_thread())) return 1;
  return {};
}

void follow_go_scheduler(int release) {
  is_go_program = true;
  yields_in_polls = release < kFirstToPollAlone;
}

extern "C" long nearwire_watch_short_write(const guest::Call& call, Thread& thread) {
  if (is_go_program && guest::word_at(call.arg[0]).path() == guest::Path::kRing)
    note_write(guest::rough_now());
  return guest::try_short_write(call, thread);
}

extern "C" long nearwire_watch_short_wait(const guest::Call& call, Thread& thread) {
  if (!is_go_program || !is_runtimes_poll(call)) return guest::try_short_wait(call, thread);
  return static_cast<int>(call.arg[3]) != 0 ? sleep_in_poll(call, thread) : poll_before_parking(call, thread);
}

}  // namespace nearwire::front
