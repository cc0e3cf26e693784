// epoll_wait and its variants. The design is at the top of epoll.hpp.
#include <algorithm>
#include <climits>
#include <utility>

#include "guest/epoll.hpp"
#include "guest/readiness.hpp"
#include "guest/session.hpp"
#include "guest/waiting.hpp"

namespace nearwire::guest {
namespace {

// While rings keep a loop busy or spinning, the kernel's events wait no longer than this.
constexpr int64_t kKernelInterval = 20 * kMicrosecond;
// A set with more channels than this stops looking at those that have been silent since its last sleep.
constexpr uint32_t kMostPolled = 32;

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
  if (watch.awaits_room && is_throttled(socket)) {
    look_again_at = std::min(look_again_at, stall_at(socket));
  } else if (watch.awaits_room) {
    watch.edge = true;
    // While the ring runs, a muted watch stays queued and speaks for the kernel. The program usually changes
    // it soon.
    channel::Slot* slot = socket.slot.load();
    watch.awaits_room =
        watch.muted && (watch.events & EPOLLET) == 0 && slot != nullptr && is_running(socket.outgoing(*slot));
    if (!watch.awaits_room && std::exchange(watch.muted, false)) {
      tell_kernel(watch, EPOLL_CTL_MOD);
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
    return set_.kernel_is_due.load() || rough_now() - set_.kernel_asked_at >= kKernelInterval;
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
    return true;
  }

  [[nodiscard]] Call kernel_call(int64_t timeout, timespec& exact) const {
    Call call = call_;
    if (file_at(call.arg[0]) != &set_) call.arg[0] = set_.descriptor;
    call.arg[1] = word(events_ + count_);
    call.arg[2] = capacity_ - count_;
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

  // Returns how many entries the kernel gave, or an error.
  long collect_from_kernel(int64_t timeout) {
    long received = 0;
    // Bells take up entries, so a full array may have more behind it.
    for (uint32_t rounds = 0; rounds <= kMaxMappings && count_ < capacity_; ++rounds, timeout = 0) {
      timespec exact{};
      const Call call = kernel_call(timeout, exact);
      set_.kernel_is_due.store_release(false);
      const long result = timeout == 0 ? make(call) : front::block(call);
      set_.kernel_asked_at = rough_now();
      if (result < 0) return result == kRestart ? -EINTR : result;
      received += result;
      if (result > 0) translate(static_cast<uint32_t>(result));
      if (result < call.arg[2]) break;
    }
    return received;
  }

  // Turns the entries after `count_` into the program's events, in place.
  void translate(uint32_t received) {
    const Locked locked(set_.lock);
    begin_reporting();
    const epoll_event* next = events_ + count_;
    for (const epoll_event* end = next + received; next != end; ++next) {
      const epoll_event event = *next;
      const Tag tag{event.data.u64};
      if (tag.is_ours() && tag.index() >= Tag::kFirstBell) {
        const uint32_t mapping = tag.index() - Tag::kFirstBell;
        if (mapping < kMaxMappings && set_.mappings.has(mapping)) set_.polled.add(mapping);
        continue;
      }
      set_.kernel_is_due.store_release(true);
      if (!tag.is_ours()) {
        events_[count_++] = event;
      } else if (Watch* watch = watches.at(tag.index());
                 watch != nullptr && watch->set == &set_ && watch->generation == tag.generation()) {
        merge(*watch, event.events);
      }
    }
  }

  void merge(Watch& watch, uint32_t from_kernel) {
    uint32_t events = from_kernel;
    if (watch.target != nullptr && watch.target->kind == File::Kind::kSocket) {
      auto& socket = static_cast<Socket&>(*watch.target);
      events = amend_events(socket, from_kernel, watch.events);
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
    watch.muted = tell_kernel(watch, EPOLL_CTL_MOD) == 0;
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
  return Wait(set, call, timeout).run();
}

bool has_ring_events(EpollSet& set, int64_t& look_again_at) {
  harvest(set.mappings, set);
  const Locked locked(set.lock);
  return has_reportable(set, look_again_at);
}

}  // namespace nearwire::guest
