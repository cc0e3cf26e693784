// epoll_wait and its variants, on a set that is not on the direct path.
//
// Every turn of a program that sleeps starts with cold caches, so the code of a usual wait lies together, in
// the section for hot functions.
#include <climits>

#include "guest/link/home.hpp"
#include "guest/link/notices.hpp"
#include "guest/link/spin.hpp"
#include "guest/wait/kernel_events.hpp"
#include "guest/wait/lanes.hpp"
#include "guest/wait/sharing.hpp"

namespace nearwire::guest {
namespace {

// While rings keep a loop busy, the kernel's events wait no longer than this.
constexpr uint64_t kKernelInterval = to_ticks(100 * kMicrosecond);

// A quicker call has only found the edge of a bell that rang while the thread was awake.
constexpr uint64_t kShortestSleep = to_ticks(10 * kMicrosecond);

bool kernel_is_due(const EpollSet& set, uint64_t now) {
  return set.kernel_is_due || now - set.kernel_asked_at > kKernelInterval || set.unscanned_count > 0;
}

// The part of a wait that asks the kernel, or sleeps. Its functions have the set's lock, and let go of it to
// spin or sleep.
class Wait {
 public:
  Wait(EpollSet& set, const Call& call, Thread& thread, Deadline deadline)
      : set_(set), thread_(thread), kernel_(set, call, thread), deadline_(deadline) {}

  // `received` is how many entries a direct call has already put in the array.
  long run(uint32_t received) {
    const uint64_t entered_at = set_.scanned_at;
    if (received > 0) kernel_.sift(kernel_.array(), received);
    long result = 0;
    uint32_t rounds_cut_short = 0;
    const uint8_t doubts = set_.doubts;
    bool has_asked_again = false;
    for (Spinner spinner(&deadline_, set_.guests_watches, thread_);; received = 0) {
      if (received == 0 && (result = await_news(spinner)) < 0) break;
      const bool was_woken = std::exchange(has_slept_, false) && result > 0;
      if ((result = report()) != 0) {
        if (was_woken && set_.vain_wakes > 0) --set_.vain_wakes;
        break;
      }
      if (was_woken) note_vain_wake();
      // Events that came to nothing may have kept others out of the array.
      const bool may_have_more = kernel_.was_cut_short() && ++rounds_cut_short <= kMaxMappings;
      if (mailbox->notices.load() != 0) {
        set_.lock.unlock();
        handle_agent_notices();
        set_.lock.lock();
      }
      if (!deadline_.is_immediate() || may_have_more || has_reportable(set_)) continue;
      // A recall may have moved bytes to the kernel after that was asked, and before their ring was looked
      // at.
      if (set_.doubts == doubts || std::exchange(has_asked_again, true)) break;
    }
    ++set_.batches;  // what the kernel has said need not hold for a later call
    if (set_.sleepers > 0) hand_over(set_);
    // The spinner has settled by now, so these count towards the next spin.
    if (result > 0) thread_.waits.spin.count_events(result);
    if (result > 0) set_.scans.count_events(result);
    if (set_.scanned_count + set_.unscanned_count > 0)
      begin_turn(thread_, entered_at, oldest_at_, set_.scanned_at);
    return result;
  }

 private:
  // Returns less than 0 only for an error.
  long await_news(Spinner& spinner) {
    if (set_.may_miss_fins) [[unlikely]]
      look_for_missed_fins(set_);
    const bool waits = !has_reportable(set_) && !deadline_.is_immediate();
    if (waits) kernel_.note_nothing_found();
    const bool sleeps = waits && !spin(spinner);
    if (waits && kernel_.signal_goes_first()) return -EINTR;
    if (!sleeps && !deadline_.is_immediate() && !kernel_is_due(set_, ticks_now())) return 0;
    // Writers may hold their bells only while that is likely to save switches. It costs the sleeper a timer.
    WaitState& state = thread_.waits;
    const bool promises =
        is_busy(state) && state.yields.is_in_credit() && set_.sleepers == 0 && set_.scanned_count > 0;
    const int place = sleeps ? begin_sleep(set_, promises ? Want::kBellSoon : Want::kBellAtOnce) : kInside;
    long result = 0;
    if (!sleeps || (!has_reportable(set_) && place == place_to_sleep(set_))) {
      const int64_t whole = sleeps ? deadline_.remaining() : 0;
      const int64_t timeout = std::min(whole, promises ? kLongestHold : longest_sleep());
      const uint64_t asked_at = ticks_now();
      result = kernel_.ask(timeout);
      if (sleeps) state.last_sleep = set_.kernel_asked_at - asked_at;
      has_slept_ = sleeps && state.last_sleep > kShortestSleep;
      if (sleeps && (whole == 0 || (result == 0 && timeout == whole && whole < INT_MAX * kMillisecond)))
        deadline_.expire();
    } else if (kernel_.signal_goes_first()) {
      result = -EINTR;
    }
    if (sleeps) end_sleep(set_, place);
    if (sleeps && (place == kBeside || set_.is_evicting)) [[unlikely]]
      stand_back();
    review_scanning(set_, sleeps && !is_busy(state));
    return result;
  }

  // See lanes.hpp. It acts once a third of the sleeps have lately been such.
  [[gnu::cold, gnu::noinline]] void note_vain_wake() {
    constexpr uint8_t kMost = 64;
    if (*channel::single_threaded != 0 || (set_.vain_wakes += 2) < kMost) return;
    set_.vain_wakes = 0;
    set_.lock.unlock();
    keep_sets_to_lanes(set_);
    set_.lock.lock();
  }

  [[nodiscard]] int64_t longest_sleep() const {
    if (!set_.may_miss_fins) [[likely]]
      return Deadline::kNever;
    return mailbox->notices.load() != 0 ? 0 : kBetweenLooksForFins;
  }

  // An eviction ends every sleep at once, and lasts until the evicted threads have had the lock.
  [[gnu::cold, gnu::noinline]] void stand_back() {
    const bool would_spin = set_.is_evicting && kernel_.count() == 0 && set_.first_ready == nullptr;
    set_.lock.unlock();
    if (would_spin) nap(100 * kMicrosecond);
    if (bells_are_scarce.load()) review_scarcity();
    set_.lock.lock();
  }

  // True if something has come, or the kernel is due. A set keeps its channels after its last ring has gone.
  bool spin(Spinner& spinner) {
    if (set_.guests_watches == 0 || set_.word_count == 0 || !spinner.is_allowed()) return false;
    const auto is_marked = [](const ScannedWord& word) { return word.marks->load() != 0; };
    bool has_news = false;
    set_.lock.unlock();
    while (!has_news && spinner.again()) {
      has_news = set_.has_news.load() || kernel_is_due(set_, ticks_now()) ||
                 std::ranges::any_of(std::span(set_.words, set_.word_count), is_marked);
    }
    set_.lock.lock();
    return has_news;
  }

  // The doorbells are looked at after the kernel was asked, and their news goes first. So no ring's bytes are
  // overtaken.
  long report() {
    scan_doorbells(set_, ticks_now());
    if (set_.first_ready != nullptr) oldest_at_ = set_.first_ready->ready_at;
    epoll_event* const array = kernel_.array();
    const uint32_t kernels = kernel_.count();
    const long rings = report_ready_list(set_, {array + kernels, array + kernel_.capacity()});
    const auto count = static_cast<uint32_t>(kernels + std::max(rings, 0L));
    if (kernels > 0 && rings > 0) put_first(array, kernels, count);
    return count > 0 ? count : rings;
  }

  [[gnu::noinline]] static void put_first(epoll_event* array, uint32_t from, uint32_t to) {
    std::rotate(array, array + from, array + to);
  }

  EpollSet& set_;
  Thread& thread_;
  KernelEvents kernel_;
  Deadline deadline_;
  bool has_slept_ = false;           // in the last `await_news`
  uint64_t oldest_at_ = UINT64_MAX;  // when the first watch that it reports became ready
};

// Returns -errno if the call is bad.
int64_t timeout_of(const Call& call) {
  const int capacity = static_cast<int>(call.arg[2]);
  if (capacity <= 0 || capacity > static_cast<int>(INT_MAX / sizeof(epoll_event))) return -EINVAL;
  return call.number == SYS_epoll_pwait2 ? read_timeout(pointer<timespec>(call.arg[3]))
                                         : Deadline::milliseconds(call.arg[3]);
}

// The thread no longer counts as one that is on the direct path.
void leave_short_path(const Call& call, Thread& thread) {
  thread.note.descriptor = Note::kNoDescriptor;
  thread.wait_mask = call.number == SYS_epoll_wait ? nullptr : pointer<void>(call.arg[4]);
}

// It keeps the set open meanwhile, as the kernel would. kPass if the set is closed already.
[[gnu::hot, gnu::flatten, gnu::noinline]] long wait_with_kernel(const Call& call, Thread& thread,
                                                                Deadline deadline, uint32_t received) {
  leave_short_path(call, thread);
  File* file = acquire(File::Kind::kEpoll, call.arg[0]);
  if (file == nullptr) return kPass;
  const OnExit released([file] { release(*file); });
  EpollSet& set = as_set(*file);
  const Locked locked(set.lock);
  note_caller(set, thread);
  return Wait(set, call, thread, deadline).run(received);
}

}  // namespace

[[gnu::hot, gnu::flatten]] long ring_epoll_wait(EpollSet& set, const Call& call, Thread& thread) {
  const int64_t timeout = timeout_of(call);
  if (timeout < 0) return timeout;
  if (thread.owes_wakes) flush_wakes(thread);
  thread.waits.held.is_event_loop = true;
  thread.waits.held.epochs_of_bulk = 0;
  if (set.shared != nullptr) use_shared_set(set);
  long count = 0;
  const uint64_t now = ticks_now();
  {
    const Locked locked(set.lock);
    scan_doorbells(set, now);
    if ((timeout != 0 || thread.waits.polls_loosely) && !kernel_is_due(set, now)) {
      if (set.first_ready == nullptr && timeout == 0) return 0;
      if (set.first_ready != nullptr)
        count =
            report_ready_list(set, {pointer<epoll_event>(call.arg[1]), static_cast<uint32_t>(call.arg[2])});
    }
    if (count > 0 && set.sleepers > 0 && set.first_ready != nullptr) wake_a_sleeper(set);
  }
  if (count == 0) return wait_with_kernel(call, thread, Deadline(timeout), 0);
  thread.waits.spin.count_events(count);
  begin_turn(thread, now, now, now);
  return count;
}

long finish_direct_wait(const Call& call, long result, Thread& thread) {
  leave_short_path(call, thread);
  const int64_t timeout = timeout_of(call);
  if (result <= 0 || timeout < 0) return result;
  long count = wait_with_kernel(call, thread, Deadline(timeout, start_of_direct_wait(thread)), result);
  auto* const events = pointer<epoll_event>(call.arg[1]);
  if (count == kPass) {
    const auto is_bell = [](const epoll_event& event) { return Tag{event.data.u64}.is_ours(); };
    const long kept = std::remove_if(events, events + result, is_bell) - events;
    count = kept > 0 ? kept : -EINTR;
  }
  restore_direct_array(thread, events, std::max(count, 0L), result);
  return count;
}

}  // namespace nearwire::guest
