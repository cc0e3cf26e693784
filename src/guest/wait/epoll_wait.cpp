// epoll_wait and its variants. The design is at the top of epoll.hpp.
#include <algorithm>
#include <climits>
#include <iterator>
#include <utility>

#include "guest/link/session.hpp"
#include "guest/socket/readiness.hpp"
#include "guest/wait/echoes.hpp"
#include "guest/wait/epoll.hpp"
#include "guest/wait/epoll_bells.hpp"
#include "guest/wait/epoll_lag.hpp"
#include "guest/wait/epoll_origin.hpp"
#include "guest/wait/epoll_sharing.hpp"
#include "guest/wait/waiting.hpp"

namespace nearwire::guest {
namespace {

// A set with more channels than this stops looking at those that have been silent since its last sleep.
constexpr uint32_t kMostPolled = 32;
constexpr uint32_t kBellsAtOnce = 64;

// The kernel writes bells and duplicates into the program's array, past the count that is then returned. This
// puts back what was there, for the first few entries.
class Leftovers {
 public:
  Leftovers(epoll_event* first, uint32_t room)
      : first_(first), count_(std::min<uint32_t>(room, std::size(saved_))) {
    if (!copy(saved_, first, count_ * sizeof *first)) count_ = 0;
  }
  void restore(epoll_event* from, const epoll_event* to) const {
    for (; from < to && from < first_ + count_; ++from) *from = saved_[from - first_];
  }

 private:
  epoll_event* first_;
  uint32_t count_;
  epoll_event saved_[16];
};

bool has_reportable(EpollSet& set, int64_t& look_again_at);

// With the set's lock. What the watch would report now, leaving it to be reported.
uint32_t evaluate(Watch& watch, int64_t& look_again_at) {
  if (watch.fired) return 0;
  if (watch.target->kind == File::Kind::kEpoll) {
    auto& inner = static_cast<EpollSet&>(*watch.target);
    const Locked locked(inner.lock);
    const bool reportable = has_reportable(inner, look_again_at);
    watch.awaits_room = !reportable && inner.ready_count > 0;
    return reportable && (watch.edge || (watch.events & EPOLLET) == 0) ? watch.events & kReadable : 0;
  }
  auto& socket = static_cast<Socket&>(*watch.target);
  // The kernel speaks for a socket on TCP, and knows the registration as it is now.
  if (socket.slot.load() == nullptr && others_may_have_changed(*watch.set) && !has_buffered(socket))
    watch.edge = false;
  if (watch.awaits_room && is_throttled(socket)) {
    look_again_at = std::min(look_again_at, stall_at(socket));
  } else if (watch.awaits_room) {
    watch.edge = true;
    // While the ring runs, a muted watch stays queued and speaks for the kernel. The program usually changes
    // it soon.
    watch.awaits_room = watch.muted && (watch.events & EPOLLET) == 0 && writes_to_ring(socket);
    if (!watch.awaits_room && std::exchange(watch.muted, false)) {
      tell_kernel(watch);
      watch.set->kernel_is_due.store_release(true);
    }
  }
  const bool level = (watch.events & EPOLLET) == 0 && (watch.events & kReadable) != 0;
  return watch.edge || (level && has_buffered(socket)) ? current_events(socket, watch.events) : 0;
}

void retire_if_idle(Watch& watch) {
  if (watch.awaits_room && !watch.fired) return;
  watch.edge = false;
  dequeue(watch);
}

bool has_reportable(EpollSet& set, int64_t& look_again_at) {
  for (Watch *watch = set.first_ready, *next = nullptr; watch != nullptr; watch = next) {
    next = watch->next_ready;
    if (evaluate(*watch, look_again_at) != 0) return true;
    retire_if_idle(*watch);
  }
  return false;
}

bool is_seen_elsewhere(const Watch& watch) {
  return watch.set->sharing != nullptr && (watch.target->kind != File::Kind::kSocket ||
                                           static_cast<Socket*>(watch.target)->slot.load() == nullptr);
}

class Wait {
 public:
  Wait(EpollSet& set, const Call& call, int64_t timeout)
      : set_(set),
        call_(call),
        events_(pointer<epoll_event>(call.arg[1])),
        capacity_(static_cast<uint32_t>(call.arg[2])),
        deadline_(timeout) {}

  long run() {
    const long result = wait();
    if (set_.sleepers.load() > 0 && (!set_.polled.empty() || set_.ready_count > 0)) hand_over();
    return count_ > 0 ? count_ : result;
  }

 private:
  long wait() {
    for (Spinner spinner(&deadline_);;) {
      attend();
      const bool ask_kernel = deadline_.is_immediate() || kernel_is_due();
      // Half the array is kept for the kernel, so that neither source starves the other.
      if (!look_at_rings(ask_kernel ? (capacity_ + set_.waits % 2) / 2 : capacity_)) return -EFAULT;
      long result = 0;
      if (count_ == 0 && !deadline_.is_immediate() && (set_.polled.empty() || !spinner.again())) {
        result = sleep();
      } else if (ask_kernel) {
        result = collect_from_kernel(0);
      } else if (count_ > 0) {
        return 0;
      } else {
        continue;
      }
      if (result < 0) return result;
      if (!look_at_rings(capacity_)) return -EFAULT;
      if (count_ > 0 || deadline_.is_immediate() || expired_) return 0;
    }
  }

  [[nodiscard]] bool kernel_is_due() const {
    return set_.kernel_is_due.load() || is_time_to_ask_kernel(set_.kernel_asked_at);
  }

  // False if the program's array is bad.
  bool look_at_rings(uint32_t limit) {
    harvest(set_.polled, set_);
    if (set_.first_ready == nullptr && !set_.has_news.load()) return true;
    const Locked locked(set_.lock);
    begin_reporting();
    look_again_at_ = Deadline::kNever;
    uint32_t left = set_.ready_count;
    for (; left > 0 && count_ < limit; --left) {
      Watch& watch = *set_.first_ready;
      const bool already = watch.reported_in == number_;
      const uint32_t events = already ? 0 : evaluate(watch, look_again_at_);
      if (events != 0 && !report(watch, events)) return false;
      dequeue(watch);
      enqueue(watch);  // to the back, in case it stays
      if (!already && (events == 0 || (watch.events & (EPOLLET | EPOLLONESHOT)) != 0)) retire_if_idle(watch);
    }
    set_.has_news.store_release(left > 0);
    return true;
  }

  void begin_reporting() {
    while (number_ == 0) number_ = ++set_.waits;
  }

  bool report(Watch& watch, uint32_t events) {
    const epoll_event event{events, {.u64 = watch.data}};
    if (!copy(&events_[count_], &event, sizeof event)) return false;
    watch.reported_in = number_;
    watch.reported_at = count_++;
    watch.edge = false;
    watch.fired = (watch.events & EPOLLONESHOT) != 0;
    // A later event of the kernel's could not be told from another registration's, or go to another process.
    if (watch.fired && (watch.ambiguous || is_seen_elsewhere(watch))) align_kernel(watch);
    return true;
  }

  [[nodiscard]] Call kernel_call(int epoll, epoll_event* into, uint32_t room, int64_t timeout,
                                 timespec& exact) const {
    Call call = call_;
    call.arg[0] = epoll;
    call.arg[1] = word(into);
    call.arg[2] = room;
    exact = to_timespec(timeout);
    if (call.number == SYS_epoll_pwait2) {
      call.arg[3] = timeout == Deadline::kNever ? 0 : word(&exact);
    } else {
      call.arg[3] = timeout == Deadline::kNever
                        ? -1
                        : std::min<int64_t>((timeout + kMillisecond - 1) / kMillisecond, INT_MAX);
    }
    return call;
  }

  long ask(int epoll, epoll_event* into, uint32_t room, int64_t timeout) {
    timespec exact{};
    const Call call = kernel_call(epoll, into, room, timeout, exact);
    const long result = timeout == 0 ? make(call) : front::block(call);
    set_.kernel_asked_at = rough_now();
    return result == kRestart ? -EINTR : result;
  }

  long ask_programs_set(int64_t timeout) {
    const int epoll = file_at(call_.arg[0]) == &set_ ? static_cast<int>(call_.arg[0]) : set_.descriptor;
    return ask(epoll, events_ + count_, capacity_ - count_, timeout);
  }

  // Returns how many entries the kernel gave, or an error.
  long collect_from_kernel(int64_t timeout) {
    if (set_.sharing != nullptr && set_.joined_as == 0) {
      const Locked locked(set_.lock);
      join_waiters(set_);
    }
    long received = 0;
    // Bells take up entries, so a full array may have more behind it. But the kernel would give a
    // level-triggered event again, and only one that has a watch is known for a repeat.
    for (uint32_t rounds = 0; rounds <= kMaxMappings && count_ < capacity_; ++rounds, timeout = 0) {
      const int apart = set_.bell_set.load();
      bool was_full = false;
      set_.kernel_is_due.store_release(false);
      const long result =
          apart >= 0 ? collect_apart(apart, timeout, was_full) : collect_together(timeout, was_full);
      if (result < 0) return result;
      received += result;
      if (!was_full || has_unwatched_) break;
    }
    return received;
  }

  long collect_together(int64_t timeout, bool& was_full) {
    const Leftovers leftovers(events_ + count_, capacity_ - count_);
    long result = 0;
    if (timeout == 0) {
      result = ask_programs_set(0);
    } else {
      set_.sleepers_inside.fetch_add(1);
      const OnExit awake([this] { set_.sleepers_inside.fetch_sub(1); });
      if (set_.bell_set.load() >= 0) return 1;  // as if woken
      result = ask_programs_set(timeout);
    }
    if (result <= 0) return result;
    was_full = result == capacity_ - count_;
    const Locked locked(set_.lock);
    translate(static_cast<uint32_t>(result), leftovers);
    return result;
  }

  long collect_apart(int bell_set, int64_t timeout, bool& was_full) {
    epoll_event rung[kBellsAtOnce];
    const long result = ask(bell_set, rung, kBellsAtOnce, timeout);
    if (result < 0) return set_.bell_set.load() != bell_set && result != -EINTR ? 1 : result;
    bool has_events = false;
    for (long index = 0; index < result; ++index) {
      const Tag tag{rung[index].data.u64};
      has_events |= tag.index() == Tag::kProgramsSet;
      hear_bell(tag);
    }
    was_full = result == kBellsAtOnce && !has_events;
    if (!has_events) return result;
    const Leftovers leftovers(events_ + count_, capacity_ - count_);
    const Locked locked(set_.lock);
    const long events = ask_programs_set(0);
    if (events > 0) translate(static_cast<uint32_t>(events), leftovers);
    return events < 0 ? events : result;
  }

  void hear_bell(Tag tag) {
    if (tag.index() < kMaxMappings && set_.mappings.has(tag.index())) set_.polled.add(tag.index());
  }

  // With the set's lock. Turns the entries after `count_` into the program's events, in place.
  void translate(uint32_t received, const Leftovers& leftovers) {
    begin_reporting();
    const uint32_t batch = ++set_.batches;
    const epoll_event* const end = events_ + count_ + received;
    prefetch_origins(set_, {events_ + count_, received});
    for (const epoll_event* next = events_ + count_; next != end; ++next) {
      const epoll_event event = *next;
      if (const Tag tag{event.data.u64}; tag.is_ours()) {
        hear_bell(tag);
        continue;
      }
      set_.kernel_is_due.store_release(true);
      if (Watch* watch = origin_of(set_, event, {next + 1, end}, batch)) {
        merge(*watch, event.events);
      } else {
        events_[count_++] = event;
        has_unwatched_ = true;
      }
    }
    leftovers.restore(events_ + count_, end);
  }

  void merge(Watch& watch, uint32_t from_kernel) {
    if (watch.lags) {
      end_lag(watch);
      if (watch.removed) return;
      from_kernel = poll_now(watch.descriptor, watch.events);
    }
    if (watch.expects_echo && is_echo(watch)) return;
    if ((watch.events & EPOLLONESHOT) != 0) {
      watch.kernel_events = 0;
      count_change(set_);
    }
    uint32_t events = from_kernel;
    if (watch.target->kind == File::Kind::kSocket) {
      auto& socket = static_cast<Socket&>(*watch.target);
      events = amend_events(socket, from_kernel, watch.events);
      watch.has_shown_loss = (events & POLLERR) != 0 && socket.loss_was_shown.load();
      if ((from_kernel & ~events & kWritable) != 0 && !watch.fired && !mute(watch)) {
        socket.throttled.store(false);
        events |= from_kernel;
      }
    }
    if (watch.reported_in == number_ && watch.reported_at < count_) {
      events_[watch.reported_at].events |= events;
    } else if (events != 0 && !watch.fired) {
      report(watch, events);
    }
  }

  // The kernel finds a throttled socket writable, and would go on saying so.
  static bool mute(Watch& watch) {
    watch.awaits_room = true;
    enqueue(watch);
    if ((watch.events & (EPOLLET | EPOLLONESHOT)) == EPOLLET) return true;
    watch.muted = true;
    watch.muted = tell_kernel(watch);
    return watch.muted;
  }

  // From now on each channel rings for news. Pairs with channel::announce.
  void ask_for_bells() {
    uint32_t polled = 0;
    set_.polled.for_each([&](Mapping& mapping) {
      if (mapping.doorbell().wanted.load() == 0) {
        mapping.ask_for_bell();
      } else if (++polled > kMostPolled && set_.has_bells && !set_.lacks_a_bell) {
        stop_polling(mapping);
      }
    });
    harvest(set_.polled, set_);
  }

  // Another thread may have taken its last ring and counted on it being polled, so it is asked and looked at
  // anew.
  void stop_polling(Mapping& mapping) {
    set_.polled.remove(index_of(mapping));
    mapping.ask_for_bell();
    MappingSet one;
    one.add(index_of(mapping));
    harvest(one, set_);
  }

  long sleep() {
    if (!set_.has_bells) {
      const Locked locked(process_lock);
      install_bells(set_);
    }
    set_.sleepers.fetch_add(1);
    const OnExit awake([this] { set_.sleepers.fetch_sub(1); });
    ask_for_bells();
    int64_t timeout = deadline_.remaining();
    const int64_t whole = timeout;
    {
      // Whoever queues a watch after this finds `sleepers` raised.
      const Locked locked(set_.lock);
      if (set_.has_news.load()) timeout = 0;
    }
    if (look_again_at_ != Deadline::kNever)
      timeout = std::clamp<int64_t>(look_again_at_ - rough_now(), 0, timeout);
    if (set_.lacks_a_bell) timeout = std::min(timeout, kMillisecond);
    const long result = collect_from_kernel(timeout);
    expired_ = whole == 0 || (result == 0 && timeout == whole && whole < INT_MAX * kMillisecond);
    return result;
  }

  // Other threads are asleep on the set, and this one may have used up the ring that would wake them.
  void hand_over() {
    ask_for_bells();
    const Locked locked(set_.lock);
    if (set_.ready_count > 0) wake_a_sleeper(set_);
  }

  EpollSet& set_;
  const Call& call_;
  epoll_event* events_;
  uint32_t capacity_;
  uint32_t count_ = 0;
  uint32_t number_ = 0;
  bool expired_ = false;
  bool has_unwatched_ = false;
  int64_t look_again_at_ = Deadline::kNever;
  Deadline deadline_;
};

}  // namespace

long wait_on_epoll(EpollSet& set, const Call& call) {
  const int capacity = static_cast<int>(call.arg[2]);
  if (capacity <= 0 || capacity > static_cast<int>(INT_MAX / sizeof(epoll_event))) return -EINVAL;
  const int milliseconds = static_cast<int>(call.arg[3]);
  int64_t timeout = milliseconds < 0 ? Deadline::kNever : milliseconds * kMillisecond;
  if (call.number == SYS_epoll_pwait2) timeout = read_timeout(pointer<timespec>(call.arg[3]));
  if (timeout < 0) return timeout;
  front::this_thread().wait_mask = call.number == SYS_epoll_wait ? nullptr : pointer<void>(call.arg[4]);
  note_caller(set);
  return Wait(set, call, timeout).run();
}

bool has_ring_events(EpollSet& set, int64_t& look_again_at) {
  if (!set.is_polled.load()) {
    const Locked locked(process_lock);
    lock_and_forbid_lag(set);
    set.is_polled.store(true);
    if (set.has_bells) move_bells_apart_if_due(set);
  }
  harvest(set.mappings, set);
  const Locked locked(set.lock);
  return has_reportable(set, look_again_at);
}

}  // namespace nearwire::guest
