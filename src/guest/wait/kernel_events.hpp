// The kernel's part in one wait on a mixed set.
#pragma once

#include "guest/link/hang_up.hpp"
#include "guest/link/spin.hpp"
#include "guest/wait/cold_turn.hpp"
#include "guest/wait/event_buffer.hpp"
#include "guest/wait/masked_sleep.hpp"
#include "guest/wait/set_sleep.hpp"

namespace nearwire::guest {

// Asks the kernel, and puts in the program's array only what is the kernel's to report. Its
// functions need the set's lock, and let go of it while they sleep.
class KernelEvents {
 public:
  KernelEvents(EpollSet& set, const Call& call, Thread& thread) : set_(set), call_(call), thread_(thread) {}

  [[nodiscard]] epoll_event* array() const { return pointer<epoll_event>(call_.arg[1]); }
  [[nodiscard]] uint32_t capacity() const { return static_cast<uint32_t>(call_.arg[2]); }
  // How many events are at the front of the array.
  [[nodiscard]] uint32_t count() const { return count_; }
  // Whether the kernel may have had more than it could give.
  [[nodiscard]] bool was_cut_short() const { return was_cut_short_; }

  // There must be none in the array yet. Returns how many entries the kernel gave, or an error.
  long ask(int64_t timeout) {
    set_.kernel_is_due = was_cut_short_ = has_heard_eviction_ = false;
    long result = 0;
    // Bells and ends take up entries, so there may be more behind them. But once the program has an event of
    // the kernel's, asking again could repeat it.
    for (uint32_t round = 0; round <= kMaxMappings; ++round, timeout = 0) {
      may_hide_more_ = false;
      const int place = place_to_sleep(set_);
      const long received = place == kInside   ? ask_programs_set(timeout, true)
                            : place == kBeside ? ask_from_beside(timeout)
                                               : ask_apart(timeout);
      result = received < 0 ? received : result + received;
      if (received < 0 || !may_hide_more_ || count_ > 0) break;
    }
    set_.kernel_asked_at = ticks_now();
    return result;
  }

  // Takes the bells and the events of the guest's watches out of the entries that the kernel has just
  // written, and gives the program the rest. False if there are some, and its array takes none.
  bool sift(epoll_event* entries, uint32_t received) {
    ++set_.batches;
    uint32_t kept = 0;
    uint32_t bells = 0;
    uint32_t ends = 0;
    RungBells rung;  // heard last, since that may let go of the lock
    for (epoll_event event : std::span(entries, received)) {
      if (const Tag tag{event.data.u64}; tag.is_ours()) {
        if (set_.unscanned_count > 0 && tag.index() < kMaxMappings) rung.add(tag.index());
        if (tag.index() == Tag::kHangUp) note_hang_up();
        // This one is level-triggered, so it comes again only after all else that was ready.
        if (tag.index() == Tag::kEviction && std::exchange(has_heard_eviction_, true) && received == 1)
          was_cut_short_ = false;
        ++bells;
      } else {
        const Absorbed absorbed = absorb(set_, event);
        if (absorbed == Absorbed::kNo) entries[kept++] = event;
        if (absorbed == Absorbed::kAsEnd) ++ends;
      }
    }
    if (ends > 0) sort_ready_list(set_, 0);
    set_.kernel_went_last = kept > 0;
    count_ = kept > 0 ? deliver_events(set_, {entries, kept}, array()) : 0;
    set_.kernel_is_due |= bells < received;
    may_hide_more_ = was_cut_short_ && bells + ends > 0;
    if (set_.unscanned_count > 0) rung.hear(set_);
    if (set_.is_evicting) end_eviction_if_done(set_);
    return count_ > 0 || kept == 0;
  }

  // See Precedence.
  void note_nothing_found() { precedence_.note_awake(); }
  [[nodiscard]] bool signal_goes_first() const {
    return precedence_.is_signals() && !blocks_all_held(thread_.wait_mask, thread_);
  }

 private:
  long call_kernel(int epoll, epoll_event* into, uint32_t room, int64_t timeout) {
    TimeLimit exact(timeout);
    const long limit = call_.number == SYS_epoll_pwait2 ? word(exact.argument()) : to_milliseconds(timeout);
    const Call call = call_of(call_.number, epoll, into, room, limit, call_.arg[4], call_.arg[5]);
    const long result = timeout == 0                                  ? make(call)
                        : set_.scans.pays() && is_busy(thread_.waits) ? block_under_mask(call, thread_)
                                                                      : block_for_long(set_, call, thread_);
    if (result != kRestart) return result;
    if (signal_goes_first()) return -EINTR;
    // A signal ends only a wait that has nothing to report.
    const long ready = sys(SYS_epoll_wait, epoll, into, room, 0);
    return ready != 0 ? ready : -EINTR;
  }

  // The program's set is asked under the lock, so that no ring fires a one-shot that the kernel has just
  // fired.
  [[gnu::noinline]] long ask_apart(int64_t timeout) {
    if (timeout == 0 && set_.unscanned_count == 0) return ask_programs_set(0, false);
    const int apart = set_.bells_apart;
    FiredApart bells;
    set_.lock.unlock();
    const long count = call_kernel(apart, bells.fired, std::size(bells.fired), timeout);
    set_.lock.lock();
    if (count < 0) return set_.bells_apart != apart && count != -EINTR ? 1 : count;
    const long result = bells.hear(set_, count) ? ask_programs_set(0, false) : 0;
    may_hide_more_ |= count == std::ssize(bells.fired);
    return result < 0 ? result : count;
  }

  // Likewise. It returns 0 only if the whole timeout has passed.
  [[gnu::cold, gnu::noinline]] long ask_from_beside(int64_t whole) {
    const bool may_poll = set_.files_that_tell_once == 0;
    const bool naps = !may_poll && set_.has_one_shots && set_.guests_watches > 0;
    const int64_t timeout = std::min(whole, naps ? kMillisecond : kLongestSleepBeside);
    if (*channel::single_threaded != 0) return ask_programs_set(whole, true);
    if (!may_poll && !naps) {
      const long received = ask_programs_set(timeout, true);
      return received == 0 && timeout < whole ? 1 : received;
    }
    if (const long received = ask_programs_set(0, false); received != 0 || whole == 0) return received;
    pollfd entry{naps ? -1 : set_.descriptor, POLLIN, 0};
    set_.lock.unlock();
    long result = block_under_mask(
        call_of(SYS_ppoll, &entry, 1, TimeLimit(timeout).argument(), thread_.wait_mask, sizeof(uint64_t)),
        thread_);
    if (result == -EINVAL) result = poll_by_select(&entry, 1, timeout, thread_.wait_mask);
    set_.lock.lock();
    if (result < 0) return result == kRestart ? -EINTR : result;
    return result > 0 || timeout < whole ? 1 : 0;
  }

  long ask_programs_set(int64_t timeout, bool unlocks) {
    // Listed watches keep half of the array, so that neither source starves the other. They take turns at an
    // array of one, where the kernel has used its turn only if its event was none of theirs.
    const bool is_lists_turn = std::exchange(set_.kernel_went_last, false);
    const uint32_t room = capacity() - count_listed((capacity() + (is_lists_turn ? 1 : 0)) / 2);
    if (room == 0) return set_.kernel_is_due = true, 0;
    const int epoll = set_.descriptor;
    const std::span entries = buffer_.stand_in_for({array(), room}, set_, thread_);
    const uint32_t removals = set_.late_removals;
    if (unlocks) set_.lock.unlock();
    const long received = call_kernel(epoll, entries.data(), entries.size(), timeout);
    if (unlocks) set_.lock.lock();
    if (received == -EBADF && set_.descriptor != epoll) return 1;  // another thread has closed that one
    if (received <= 0) return received;
    set_.kernel_is_due = was_cut_short_ = received == std::ssize(entries);
    const uint32_t count = set_.late_removals != removals   ? drop_removed(entries.first(received))
                           : was_cut_short_ && received > 1 ? make_up_for_bells(epoll, entries)
                                                            : received;
    return sift(entries.data(), count) ? received : -EFAULT;
  }

  // Another thread has told the kernel of a removal that the program made earlier, and may have freed the
  // watch that was to absorb its event. Returns how many entries are left.
  [[gnu::cold, gnu::noinline]] uint32_t drop_removed(std::span<epoll_event> entries) {
    const auto is_removed = [this](epoll_event event) {
      for (Watch* watch = set_.by_data.chain_of(event.data.u64); watch != nullptr;
           watch = watch->by_data.next) {
        if (watch->data == event.data.u64 && watch->shot != Watch::Shot::kRemoved) return false;
      }
      return !Tag{event.data.u64}.is_ours() && set_.shared == nullptr;
    };
    return std::remove_if(entries.begin(), entries.end(), is_removed) - entries.begin();
  }

  // Hears the bells in a full array, and asks for as many other events. Returns how many entries it then has.
  // One that comes again is the same registration's, since none of them has a twin.
  [[gnu::noinline]] uint32_t make_up_for_bells(int epoll, std::span<epoll_event> entries) {
    epoll_event spare[4];
    const auto is_bell = [](epoll_event event) { return Tag{event.data.u64}.is_ours(); };
    const auto has_twin = [this](epoll_event event) {
      for (Watch* watch = set_.by_data.chain_of(event.data.u64); watch != nullptr;
           watch = watch->by_data.next) {
        if (watch->data == event.data.u64) return watch->has_twin;
      }
      return true;
    };
    const auto bells = static_cast<uint32_t>(std::ranges::count_if(entries, is_bell));
    if (bells == 0 || bells == entries.size() || bells > std::size(spare) || set_.unscanned_count > 0 ||
        set_.is_evicting || set_.shared != nullptr || set_.descriptor != epoll ||
        std::ranges::any_of(entries, [&](epoll_event event) { return !is_bell(event) && has_twin(event); }))
      return entries.size();
    std::ranges::copy_if(entries, spare, is_bell);
    epoll_event* end = std::remove_if(entries.data(), entries.data() + entries.size(), is_bell);
    sift(spare, bells);
    const long more = sys(SYS_epoll_wait, epoll, spare, bells, 0);
    for (const epoll_event event : std::span(spare, std::max(more, 0L))) {
      const auto is_same = [&](epoll_event other) { return other.data.u64 == event.data.u64; };
      epoll_event* same = std::find_if(entries.data(), end, is_same);
      same != end ? void(same->events = event.events) : void(*end++ = event);
    }
    return end - entries.data();
  }

  [[nodiscard]] uint32_t count_listed(uint32_t most) const {
    uint32_t count = 0;
    for (Watch* watch = set_.first_ready; watch != nullptr && count < most; watch = watch->next_ready)
      ++count;
    return count;
  }

  EpollSet& set_;
  const Call& call_;
  Thread& thread_;
  Precedence precedence_;
  uint32_t count_ = 0;
  bool was_cut_short_ = false;
  bool has_heard_eviction_ = false;  // in this `ask`
  bool may_hide_more_ = false;
  EventBuffer buffer_;
};

}  // namespace nearwire::guest
