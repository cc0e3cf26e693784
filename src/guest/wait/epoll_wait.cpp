// epoll_wait and its variants, on a set that is not on the direct path.
#include <climits>

#include "guest/link/home.hpp"
#include "guest/link/notices.hpp"
#include "guest/link/spin.hpp"
#include "guest/wait/ready_list.hpp"
#include "guest/wait/sharing.hpp"

namespace nearwire::guest {
namespace {

// While rings keep a loop busy, the kernel's events wait no longer than this.
constexpr uint64_t kKernelInterval = to_ticks(100 * kMicrosecond);
// Of the sockets whose bytes lie in another process's rings, a wait reports this many.
constexpr size_t kMostOthersUnread = 256;

// The rest of these need the set's lock.

// Every channel rings for news from now on, and what came before is listed.
void ask_for_bells(EpollSet& set, Want wanted) {
  for (const ScannedChannel& scanned : std::span(set.scanned, set.scanned_count))
    want(*scanned.doorbell, scanned.asker, scanned.asker == Asker::kFirstSet ? wanted : Want::kBellAtOnce);
  fence();
  scan_doorbells(set, __builtin_ia32_rdtsc());
}

void begin_sleep(EpollSet& set, Want wanted) {
  ++set.sleepers;
  if (set.bells_apart < 0) ++set.sleepers_inside;
  ask_for_bells(set, wanted);
}

// The last sleeper takes the request back, so that a writer who finds the set awake makes no system call.
void end_sleep(EpollSet& set, bool was_inside) {
  if (was_inside) --set.sleepers_inside;
  if (--set.sleepers > 0) return;
  for (const ScannedChannel& scanned : std::span(set.scanned, set.scanned_count)) {
    if (scanned.asker == Asker::kFirstSet) want(*scanned.doorbell, Asker::kFirstSet, Want::kNothing);
  }
}

// Other threads are asleep on the set, and this one may have used up the bell that would wake them.
void hand_over(EpollSet& set) {
  ask_for_bells(set, Want::kBellAtOnce);
  if (set.first_ready != nullptr) wake_a_sleeper(set);
}

void hear_bell(EpollSet& set, uint32_t tag_index) {
  if (tag_index >= kMaxMappings || !set.unscanned.has(tag_index)) return;
  Mapping& mapping = mappings[tag_index];
  want(mapping.doorbell(), Asker::kOther, Want::kBellAtOnce);
  fence();
  take_marks(set, mapping, __builtin_ia32_rdtsc());
}

// What has fired in the private set of a set whose bells are apart.
struct FiredApart {
  epoll_event fired[64];

  // True if the program's set has events.
  bool hear(EpollSet& set, long count) const {
    bool has_events = false;
    for (const epoll_event& event : std::span(fired, std::max(count, 0L))) {
      has_events |= Tag{event.data.u64}.index() == Tag::kInnerSet;
      hear_bell(set, Tag{event.data.u64}.index());
    }
    return has_events;
  }
};

// One call. Its functions have the set's lock, and let go of it to spin or sleep.
class Wait {
 public:
  Wait(EpollSet& set, const Call& call, Deadline deadline)
      : set_(set),
        call_(call),
        events_(pointer<epoll_event>(call.arg[1])),
        capacity_(static_cast<uint32_t>(call.arg[2])),
        deadline_(deadline) {}

  // The whole of a wait that finds ring bytes at once and need not ask the kernel. Otherwise it returns 0.
  [[gnu::always_inline]] long try_rings() {
    const uint64_t now = __builtin_ia32_rdtsc();
    scan_doorbells(set_, now);
    if (set_.first_ready == nullptr || kernel_is_due(now)) return 0;
    const bool array_is_good = report();
    if (count_ > 0) begin_turn(front::this_thread(), now, now, now);
    if (count_ > 0 && set_.sleepers > 0 && set_.first_ready != nullptr) wake_a_sleeper(set_);
    return count_ > 0 || array_is_good ? long{count_} : -EFAULT;
  }

  // `received` is how many events a direct call has already put in the array.
  [[gnu::noinline]] long run(uint32_t received = 0) {
    const uint64_t entered_at = set_.scanned_at;
    if (received > 0) {
      sift(received);
      report_before_kernels();
    }
    const long result = count_ > 0 ? 0 : wait();
    if (set_.sleepers > 0) hand_over(set_);
    if (set_.scanned_count > 0) begin_turn(front::this_thread(), entered_at, oldest_at_, set_.scanned_at);
    return count_ > 0 ? count_ : result;
  }

 private:
  // Unlocks the set for as long as it exists.
  class Unlocked {
   public:
    explicit Unlocked(EpollSet& set) : lock_(set.lock) { lock_.unlock(); }
    ~Unlocked() { lock_.lock(); }

   private:
    Lock& lock_;
  };

  [[nodiscard]] bool kernel_is_due(uint64_t now) const {
    return set_.kernel_is_due || now - set_.kernel_asked_at > kKernelInterval || deadline_.is_immediate() ||
           set_.unscanned_count > 0;
  }

  long wait() {
    uint32_t full_rounds = 0;
    for (Spinner spinner(&deadline_);;) {
      long result = 0;
      if (!has_reportable(set_) && !deadline_.is_immediate() && !spin(spinner)) {
        result = sleep();
      } else if (kernel_is_due(__builtin_ia32_rdtsc())) {
        result = ask_kernel(0);
      }
      if (result < 0) return result;
      if (!report_before_kernels()) return -EFAULT;
      if (count_ > 0) return 0;
      // Events that came to nothing may have kept others out of the array.
      const bool may_have_more = was_full_ && ++full_rounds <= kMaxMappings;
      if (mailbox->notices.load() != 0) {
        const Unlocked unlocked(set_);
        handle_agent_notices();
      }
      if (deadline_.is_immediate() && !may_have_more && !has_reportable(set_)) return 0;
    }
  }

  // True if something has come, or the kernel is due.
  bool spin(Spinner& spinner) {
    if (set_.scanned_count == 0) return false;
    const Unlocked unlocked(set_);
    while (spinner.again()) {
      if (set_.has_news.load() || kernel_is_due(__builtin_ia32_rdtsc())) return true;
      for (const ScannedWord& word : std::span(set_.words, set_.word_count)) {
        if (word.marks->load() != 0) return true;
      }
    }
    return false;
  }

  long sleep() {
    WaitState& state = front::this_thread().waits;
    const int64_t whole = deadline_.remaining();
    const bool promises =
        is_busy(state) && state.yields.is_in_credit() && set_.sleepers == 0 && set_.scanned_count > 0;
    const bool is_inside = set_.bells_apart < 0;
    begin_sleep(set_, promises ? Want::kBellSoon : Want::kBellAtOnce);
    long result = 0;
    if (!has_reportable(set_) && is_inside == (set_.bells_apart < 0)) {
      int64_t timeout = promises ? std::min(whole, kLongestHold) : whole;
      if (set_.look_again_at != Deadline::kNever)
        timeout = std::clamp<int64_t>(set_.look_again_at - rough_now(), 0, timeout);
      const uint64_t fell_asleep = set_.unscanned_count > 0 ? __builtin_ia32_rdtsc() : set_.scanned_at;
      result = ask_kernel(timeout);
      state.last_sleep = set_.kernel_asked_at - fell_asleep;
      if (whole == 0 || (result == 0 && timeout == whole && whole < INT_MAX * kMillisecond))
        deadline_.expire();
    }
    end_sleep(set_, is_inside);
    if (set_.is_evicting) end_eviction_if_done(set_);
    return result;
  }

  long call_kernel(int epoll, epoll_event* into, uint32_t room, int64_t timeout) {
    TimeLimit exact(timeout);
    const long limit = call_.number == SYS_epoll_pwait2 ? word(exact.argument()) : to_milliseconds(timeout);
    const Call call = call_of(call_.number, epoll, into, room, limit, call_.arg[4], call_.arg[5]);
    const long result = timeout == 0 ? make(call) : front::block(call);
    return result == kRestart ? -EINTR : result;
  }

  // Leaves the program's own events in the array. Returns how many entries the kernel gave, or an error.
  long ask_kernel(int64_t timeout) {
    set_.kernel_is_due = was_full_ = false;
    ++set_.turns;
    long result = 0;
    // Bells take up entries, so there may be more behind them. But once the program has an event of the
    // kernel's, asking again could repeat it.
    for (uint32_t round = 0; round <= kMaxMappings; ++round, timeout = 0) {
      bells_filled_it_ = false;
      const int apart = set_.bells_apart;
      const long received = apart >= 0 ? ask_apart(apart, timeout) : ask_programs_set(timeout, true);
      result = received < 0 ? received : result + received;
      if (received < 0 || !bells_filled_it_ || count_ > 0) break;
      restore_array();
    }
    set_.kernel_asked_at = __builtin_ia32_rdtsc();
    return result;
  }

  // The program's set is asked under the lock, so that no ring fires a one-shot that the kernel has just
  // fired.
  long ask_apart(int apart, int64_t timeout) {
    if (timeout == 0 && set_.unscanned_count == 0) return ask_programs_set(0, false);
    FiredApart bells;
    long count = 0;
    {
      const Unlocked unlocked(set_);
      count = call_kernel(apart, bells.fired, std::size(bells.fired), timeout);
    }
    if (count < 0) return set_.bells_apart != apart && count != -EINTR ? 1 : count;
    const long result = bells.hear(set_, count) ? ask_programs_set(0, false) : 0;
    bells_filled_it_ |= count == std::ssize(bells.fired);
    return result < 0 ? result : count;
  }

  long ask_programs_set(int64_t timeout, bool unlocks) {
    // Listed watches keep half of the array, so that neither source starves the other. They take turns at an
    // array of one.
    const uint32_t room = capacity_ - count_listed((capacity_ + set_.turns % 2) / 2);
    if (room == 0) return set_.kernel_is_due = true, 0;
    const int epoll = file_at(call_.arg[0]) == &set_ ? static_cast<int>(call_.arg[0]) : set_.descriptor;
    saved_count_ = std::min<uint32_t>(room, std::size(saved_));
    if (!copy(saved_, events_, saved_count_ * sizeof *events_)) saved_count_ = 0;
    long received = 0;
    if (unlocks) {
      const Unlocked unlocked(set_);
      received = call_kernel(epoll, events_, room, timeout);
    } else {
      received = call_kernel(epoll, events_, room, 0);
    }
    if (received <= 0) return received;
    set_.kernel_is_due = was_full_ = received == room;
    sift(static_cast<uint32_t>(received));
    return received;
  }

  [[nodiscard]] uint32_t count_listed(uint32_t most) const {
    uint32_t count = 0;
    for (Watch* watch = set_.first_ready; watch != nullptr && count < most; watch = watch->next_ready)
      count += watch->awaits_room && !watch->has_edge ? 0 : 1;
    return count;
  }

  // Takes the bells and the events of the guest's watches out of the array, which the kernel has just
  // written.
  void sift(uint32_t received) {
    ++set_.batches;
    written_ = received;
    uint32_t bells = 0;
    MappingSet rung;  // heard last, since that may let go of the lock
    for (const epoll_event event : std::span(events_, received)) {
      if (const Tag tag{event.data.u64}; tag.is_ours()) {
        if (set_.unscanned_count > 0 && tag.index() < kMaxMappings) rung.add(tag.index());
        ++bells;
      } else if (!absorb(set_, event)) {
        events_[count_++] = event;
      }
    }
    set_.kernel_is_due |= bells < received;
    bells_filled_it_ = was_full_ && bells > 0;
    if (set_.unscanned_count > 0)
      rung.for_each([this](Mapping& mapping) { hear_bell(set_, index_of(mapping)); });
    if (set_.is_evicting) end_eviction_if_done(set_);
  }

  // The doorbells are looked at after the kernel was asked, and their news goes first. So no ring's bytes are
  // overtaken. False if the array is bad.
  bool report_before_kernels() {
    const uint32_t kernels = count_;
    scan_doorbells(set_, __builtin_ia32_rdtsc());
    if (set_.first_ready != nullptr) oldest_at_ = set_.first_ready->ready_at;
    const bool array_is_good = report();
    if (kernels > 0) std::rotate(events_, events_ + kernels, events_ + count_);
    restore_array();
    return array_is_good || count_ > 0;
  }

  void restore_array() {
    for (uint32_t index = count_; index < std::min(written_, saved_count_); ++index)
      events_[index] = saved_[index];
    written_ = 0;
  }

  // False if the array is bad. A level-triggered watch goes to the back, as in the kernel.
  [[gnu::always_inline]] bool report() {
    const Watch* const last = set_.last_ready;
    for (Watch* next = set_.first_ready; next != nullptr && count_ < capacity_;) {
      Watch& watch = *next;
      next = &watch == last ? nullptr : watch.next_ready;
      if (watch.ready_at > set_.scanned_at) continue;
      const epoll_event event{events_of(watch), {.u64 = watch.data}};
      if (event.events != 0 && !copy(&events_[count_], &event, sizeof event)) return false;
      if (event.events != 0) ++count_;
      if (event.events != 0 && (watch.events & EPOLLONESHOT) != 0) fire(watch);
      if (event.events == 0 || (watch.events & (EPOLLET | EPOLLONESHOT)) != 0) {
        retire(watch);
      } else {
        watch.has_edge = false;
        move_to_back(watch, set_.scanned_at);
      }
    }
    return true;
  }

  // The kernel's registration may stay armed only if whatever it reports is sure to be absorbed.
  static void fire(Watch& watch) {
    watch.shot = Watch::Shot::kFired;
    watch.awaits_room = watch.is_muted = false;
    if (watch.has_twin || watch.set->is_seen_outside || watch.set->bells_apart < 0) align_kernel(watch);
  }

  EpollSet& set_;
  const Call& call_;
  epoll_event* events_;
  uint32_t capacity_;
  uint32_t count_ = 0;
  Deadline deadline_;
  uint64_t oldest_at_ = UINT64_MAX;  // when the first watch that it reports became ready
  bool was_full_ = false;            // the kernel's last answer
  bool bells_filled_it_ = false;
  // The kernel writes entries that are then taken out. What the first few replaced is put back.
  uint32_t written_ = 0;
  uint32_t saved_count_ = 0;
  epoll_event saved_[4];
};

// Returns -errno if the call is bad.
int64_t timeout_of(const Call& call) {
  const int capacity = static_cast<int>(call.arg[2]);
  if (capacity <= 0 || capacity > static_cast<int>(INT_MAX / sizeof(epoll_event))) return -EINVAL;
  return call.number == SYS_epoll_pwait2 ? read_timeout(pointer<timespec>(call.arg[3]))
                                         : Deadline::milliseconds(call.arg[3]);
}

// The thread no longer counts as one that is on the direct path.
void leave_short_path(const Call& call) {
  Thread& thread = front::this_thread();
  thread.note.descriptor = Note::kNoDescriptor;
  thread.wait_mask = call.number == SYS_epoll_wait ? nullptr : pointer<void>(call.arg[4]);
}

// A wait that may sleep keeps the set open, as the kernel would.
[[gnu::noinline]] long wait_slowly(const Call& call, Deadline deadline, uint32_t received) {
  leave_short_path(call);
  File* file = acquire(File::Kind::kEpoll, call.arg[0]);
  if (file == nullptr) return kPass;
  const OnExit released([file] { release(*file); });
  EpollSet& set = as_set(*file);
  const Locked locked(set.lock);
  note_caller(set);
  return Wait(set, call, deadline).run(received);
}

// The first waits of a process on a set in which another has had rings. See sharing.hpp.
[[gnu::noinline]] long wait_beside_others_rings(EpollSet& set, const Call& call, int64_t timeout) {
  leave_short_path(call);
  epoll_event listed[kMostOthersUnread];
  const std::span unread(listed, find_others_unread(set, listed));
  const bool skips_edges = std::exchange(set.sharing.has_reported_holders_edges, true);
  const auto is_due = [skips_edges](const epoll_event& each) {
    return (each.events & kReadable) != 0 && !(skips_edges && (each.events & (EPOLLET | EPOLLONESHOT)) != 0);
  };
  long count = wait_slowly(call, Deadline(std::ranges::any_of(unread, is_due) ? 0 : timeout), 0);
  auto* const events = pointer<epoll_event>(call.arg[1]);
  for (const epoll_event& each : unread) {
    if (count < 0 || !is_due(each)) continue;
    const epoll_event event{each.events & kReadable, each.data};
    const auto is_same = [&event](const epoll_event& other) { return other.data.u64 == event.data.u64; };
    if (epoll_event* same = std::find_if(events, events + count, is_same); same != events + count) {
      same->events |= event.events;
    } else if (count < static_cast<int>(call.arg[2])) {
      count = copy(events + count, &event, sizeof event) ? count + 1 : -EFAULT;
    }
  }
  return count;
}

}  // namespace

[[gnu::flatten]] long ring_epoll_wait(EpollSet& set, const Call& call, Thread& thread) {
  const int64_t timeout = timeout_of(call);
  if (timeout < 0) return timeout;
  if (thread.owes_wakes) flush_wakes(thread);
  thread.waits.held.is_event_loop = true;
  if (set.shared != nullptr) {
    use_shared_set(set);
    if (set.sharing.ring_holder != 0) return wait_beside_others_rings(set, call, timeout);
  }
  {
    const Locked locked(set.lock);
    if (const long result = Wait(set, call, Deadline(timeout)).try_rings(); result != 0) return result;
  }
  return wait_slowly(call, Deadline(timeout), 0);
}

long finish_direct_wait(const Call& call, long result, uint64_t began) {
  leave_short_path(call);
  const int64_t timeout = timeout_of(call);
  const long finished =
      result <= 0 || timeout < 0 ? kPass : wait_slowly(call, Deadline(timeout, began), result);
  if (finished != kPass) return finished;
  // It has been closed meanwhile, or there is nothing to sift.
  auto* const events = pointer<epoll_event>(call.arg[1]);
  const auto is_bell = [](const epoll_event& event) { return Tag{event.data.u64}.is_ours(); };
  const long kept = result <= 0 ? result : std::remove_if(events, events + result, is_bell) - events;
  return result > 0 && kept == 0 ? -EINTR : kept;
}

bool has_ring_events(EpollSet& set, int64_t& look_again_at) {
  if (!set.is_seen_outside) {
    const Locked locked(process_lock);
    expose(set);
  }
  if (set.shared != nullptr) {
    use_shared_set(set);
    epoll_event unread[1];
    if (find_others_unread(set, unread) > 0) return true;
  }
  const Locked locked(set.lock);
  const uint64_t now = __builtin_ia32_rdtsc();
  set.unscanned.for_each([&](Mapping& mapping) { take_marks(set, mapping, now); });
  scan_doorbells(set, now);
  const bool is_reportable = has_reportable(set);
  look_again_at = std::min(look_again_at, set.look_again_at);
  return is_reportable;
}

int begin_polling(EpollSet& set) {
  const Locked locked(set.lock);
  const int apart = set.bells_apart;
  begin_sleep(set, Want::kBellAtOnce);
  return apart;
}

bool end_polling(EpollSet& set, bool was_inside, bool was_readable) {
  const Locked locked(set.lock);
  if (was_readable && set.bells_apart >= 0) {
    FiredApart bells;
    bells.hear(set, sys(SYS_epoll_wait, set.bells_apart, bells.fired, std::size(bells.fired), 0));
  }
  end_sleep(set, was_inside);
  if (set.is_evicting) end_eviction_if_done(set);
  if (set.sleepers > 0) hand_over(set);
  return was_readable && !set.is_evicting && poll_now(set.descriptor, POLLIN) != 0;
}

}  // namespace nearwire::guest
