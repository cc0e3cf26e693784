// Watches, and how news reaches them. Waiting is in epoll_wait.cpp.
#include "guest/wait/epoll.hpp"

#include <utility>

#include "guest/link/session.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/readiness.hpp"
#include "guest/sys/signals.hpp"
#include "guest/wait/echoes.hpp"
#include "guest/wait/epoll_bells.hpp"
#include "guest/wait/epoll_lag.hpp"
#include "guest/wait/epoll_origin.hpp"
#include "guest/wait/epoll_sharing.hpp"

namespace nearwire::guest {

Slab<EpollSet, kMaxEpollSets> epoll_sets;
Slab<Watch, kMaxWatches> watches;

namespace {

// With both locks.
void free_watch(Watch& watch) {
  Watch** link = &watch.target->watches;
  while (*link != &watch) link = &(*link)->next_of_target;
  *link = watch.next_of_target;
  if (watch.lags || !watch.removed) unindex_watch(watch);
  dequeue(watch);
  forget_echo(watch);
  --watch.set->watch_count;
  watch.set = nullptr;
  watches.give_back(watch);
}

Watch* find_watch(const File& target, const EpollSet& set, int descriptor) {
  Watch* watch = target.watches;
  while (watch != nullptr && (watch->set != &set || watch->descriptor != descriptor))
    watch = watch->next_of_target;
  return watch;
}

enum class News { kBytes, kRoom };

// With the file's watches_lock.
void spread(File& file, News news, const EpollSet* awake) {
  for (Watch* watch = file.watches; watch != nullptr; watch = watch->next_of_target) {
    EpollSet& set = *watch->set;
    {
      const Locked locked(set.lock);
      if (watch->fired || (watch->events & (news == News::kBytes ? kReadable : kWritable)) == 0) continue;
      (news == News::kBytes ? watch->edge : watch->awaits_room) = true;
      enqueue(*watch);
      if (&set != awake) wake_a_sleeper(set);
    }
    if (set.watches == nullptr) continue;
    const Locked locked(set.watches_lock);
    spread(set, News::kBytes, awake);
  }
}

// Likewise.
void spread_ring_news(Socket& socket, uint32_t arrived, const EpollSet* awake) {
  if (socket.noticed != arrived) spread(socket, News::kBytes, awake);
  socket.noticed = arrived;
  if (socket.throttled.load()) spread(socket, News::kRoom, awake);
}

uint32_t events_for_kernel(const Watch& watch) {
  return watch.events & ~(watch.fired ? kEventBits : watch.muted ? kWritable : 0);
}

long control_kernel(Watch& watch, int operation) {
  epoll_event event{events_for_kernel(watch), {.u64 = watch.data}};
  const long result = sys(SYS_epoll_ctl, watch.set->descriptor, operation, watch.descriptor, &event);
  if (result == 0) watch.kernel_events = (event.events & kEventBits) | kAlwaysReported;
  return result;
}

// Level-triggered, in a set that no other process or set looks into.
bool is_plain_level(const Watch& watch) {
  return (watch.events & ~kEventBits) == 0 && watch.set->sharing == nullptr && watch.set->watches == nullptr;
}

// Whether the guest is to say when the socket is writable. An event loop that asks for that before each
// write, or after each short one, then changes nothing in the kernel's set.
bool starts_muted(const Watch& watch) {
  if ((watch.events & (kWritable | EPOLLEXCLUSIVE)) != EPOLLOUT || watch.target->kind != File::Kind::kSocket)
    return false;
  const auto& socket = static_cast<const Socket&>(*watch.target);
  return socket.throttled.load() || (is_plain_level(watch) && writes_to_ring(socket));
}

bool kernel_has_it_so(const Watch& old, const Watch& fresh) {
  return is_plain_level(old) && is_plain_level(fresh) && old.data == fresh.data &&
         old.kernel_events == (events_for_kernel(fresh) | kAlwaysReported);
}

// With the target's watches_lock.
long apply(EpollSet& set, File& target, const Call& call, const epoll_event& wanted) {
  const int operation = static_cast<int>(call.arg[1]);
  const int descriptor = static_cast<int>(call.arg[2]);
  Watch* old = find_watch(target, set, descriptor);
  const Locked locked(set.lock);
  if (old != nullptr && change_with_lag(*old, operation, wanted)) return 0;
  if (old != nullptr && old->removed) {
    end_lag(*old);
    free_watch(*std::exchange(old, nullptr));
  }
  count_change(set);
  if (operation == EPOLL_CTL_DEL) {
    const long result = make(call);
    if (result == 0 && old != nullptr) free_watch(*old);
    return result;
  }
  const bool keeps_data = old != nullptr && old->data == wanted.data.u64;
  Watch* fresh = keeps_data || may_index(set, wanted.data.u64) ? watches.take() : nullptr;
  if (fresh == nullptr) return kPass;
  *fresh = {};
  fresh->target = &target;
  fresh->set = &set;
  fresh->descriptor = descriptor;
  fresh->events = wanted.events;
  fresh->data = wanted.data.u64;
  fresh->muted = fresh->awaits_room = starts_muted(*fresh);
  if (operation == EPOLL_CTL_MOD && old != nullptr && kernel_has_it_so(*old, *fresh)) {
    fresh->kernel_events = old->kernel_events;
  } else if (const long result = control_kernel(*fresh, operation); result == 0) {
    set.kernel_is_due.store_release(true);
  } else {
    fresh->set = nullptr;
    watches.give_back(*fresh);
    return result;
  }
  if (old != nullptr) free_watch(*old);
  ++set.watch_count;
  index_watch(*fresh);
  fresh->next_of_target = target.watches;
  target.watches = fresh;
  if (fresh->muted) enqueue(*fresh), wake_a_sleeper(set);
  return 0;
}

void expect_one_shots(EpollSet& set) {
  const Locked locked(process_lock);
  set.has_one_shots = true;
  if (!set.mappings.empty()) move_bells_apart_if_due(set);
}

// Queues a new or changed watch for what its target already has.
void catch_up(EpollSet& set, File& target, int descriptor) {
  Socket* socket = target.kind == File::Kind::kSocket ? static_cast<Socket*>(&target) : nullptr;
  const bool has_bytes =
      socket != nullptr ? has_buffered(*socket) : static_cast<EpollSet&>(target).ready_count > 0;
  const bool throttled = socket != nullptr && socket->throttled.load();
  if (!has_bytes && !throttled) return;
  if (process_bell() < 0 || (set.mappings.empty() && set.bell_set.load() < 0)) {
    const Locked locked(process_lock);
    make_process_bell();
    move_bells_apart_if_due(set);
  }
  const Locked watched(target.watches_lock);
  Watch* watch = find_watch(target, set, descriptor);
  if (watch == nullptr) return;
  {
    const Locked locked(set.lock);
    watch->edge = has_bytes && (watch->events & kReadable) != 0;
    watch->awaits_room |= throttled && (watch->events & kWritable) != 0;
    enqueue(*watch);
    wake_a_sleeper(set);
  }
  const Locked locked(set.watches_lock);
  spread(set, News::kBytes, nullptr);
}

}  // namespace

void enqueue(Watch& watch) {
  EpollSet& set = *watch.set;
  set.has_news.store_release(true);
  if (watch.queued) return;
  watch.queued = true;
  watch.next_ready = nullptr;
  watch.previous_ready = set.last_ready;
  (set.last_ready != nullptr ? set.last_ready->next_ready : set.first_ready) = &watch;
  set.last_ready = &watch;
  ++set.ready_count;
}

void dequeue(Watch& watch) {
  if (!watch.queued) return;
  EpollSet& set = *watch.set;
  watch.queued = false;
  (watch.previous_ready != nullptr ? watch.previous_ready->next_ready : set.first_ready) = watch.next_ready;
  (watch.next_ready != nullptr ? watch.next_ready->previous_ready : set.last_ready) = watch.previous_ready;
  --set.ready_count;
}

bool is_named(const Watch& watch) {
  return file_at(watch.descriptor) == watch.target || watch.descriptor == watch.target->descriptor;
}

bool tell_kernel(Watch& watch) {
  forget_echo(watch);
  return is_named(watch) && control_kernel(watch, EPOLL_CTL_MOD) == 0;
}

void align_kernel(Watch& watch) {
  const bool is_armed_in_vain = watch.fired && (watch.kernel_events & ~kAlwaysReported) != 0;
  if (std::exchange(watch.muted, false) || is_armed_in_vain) tell_kernel(watch);
}

// Since its mark was taken, the socket may have been closed and made anew. An old ring's count could then
// equal the new one's next, and hide those bytes. The lock keeps it from taking a slot meanwhile.
void notice_mark(Socket& socket, const EpollSet& awake) {
  const Locked locked(socket.watches_lock);
  if (channel::Slot* slot = socket.slot.load())
    spread_ring_news(socket, channel::Tail{socket.incoming(*slot).tail.load()}.written(), &awake);
}

void notice_last_bytes(Socket& socket, uint32_t arrived) {
  const Locked locked(socket.watches_lock);
  spread_ring_news(socket, arrived, nullptr);
}

void repeat_edge(Socket& socket) {
  if (!has_buffered(socket)) return;
  const Locked locked(socket.watches_lock);
  spread(socket, News::kBytes, nullptr);
}

void watch_for_room(Socket& socket) {
  const Locked locked(socket.watches_lock);
  spread(socket, News::kRoom, nullptr);
}

long control_epoll(EpollSet& set, File& target, const Call& call) {
  const int descriptor = static_cast<int>(call.arg[2]);
  const bool removing = static_cast<int>(call.arg[1]) == EPOLL_CTL_DEL;
  epoll_event wanted{};
  if (!removing && !copy(&wanted, pointer<void>(call.arg[3]), sizeof wanted)) return make(call);
  note_caller(set);
  if (target.kind == File::Kind::kEpoll) lock_and_forbid_lag(static_cast<EpollSet&>(target));
  if ((wanted.events & EPOLLONESHOT) != 0 && !set.has_one_shots) expect_one_shots(set);
  if (set.sharing != nullptr && target.kind == File::Kind::kSocket)
    prepare_shared_change(set, static_cast<Socket&>(target));
  {
    const Locked locked(target.watches_lock);
    if (file_at(descriptor) != &target) return -EBADF;
    if (const long result = apply(set, target, call, wanted); result != 0 || removing) return result;
  }
  if (target.kind == File::Kind::kEpoll) {
    const Locked locked(process_lock);
    auto& inner = static_cast<EpollSet&>(target);
    if (inner.has_bells) move_bells_apart_if_due(inner);
    inner.mappings.for_each([&](Mapping& mapping) { listen(set, mapping); });
  } else {
    auto& socket = static_cast<Socket&>(target);
    socket.offering.lane = epoll_sets.index_of(set) % kLanes;
    if (socket.slot.load() != nullptr && !set.mappings.has(index_of(*socket.mapping))) {
      const Locked locked(process_lock);
      if (socket.slot.load() != nullptr) listen(set, *socket.mapping);
    }
  }
  catch_up(set, target, descriptor);
  return 0;
}

long control_unwatched(EpollSet& set, const Call& call) {
  const Locked locked(set.lock);
  count_change(set);
  epoll_event wanted{};
  if (static_cast<int>(call.arg[1]) != EPOLL_CTL_DEL &&
      copy(&wanted, pointer<void>(call.arg[3]), sizeof wanted))
    note_unwatched(set, wanted.data.u64);
  set.kernel_is_due.store_release(true);
  return make(call);
}

void drop_watches(File& file, bool may_live_on) {
  const Locked watched(file.watches_lock);
  while (Watch* watch = file.watches) {
    EpollSet& set = *watch->set;
    const Locked locked(set.lock);
    const uint64_t data = watch->data;
    if (may_live_on) align_kernel(*watch);
    free_watch(*watch);
    if (may_live_on) note_unwatched(set, data);
  }
}

void empty_epoll_set(EpollSet& set) {
  for_each_watch_in(set, [&](Watch& watch) {
    File* target = watch.target;
    const Locked watched(target->watches_lock);
    const Locked locked(set.lock);
    if (watch.set == &set && watch.target == target) free_watch(watch);
  });
  set.mappings = {};
  set.polled = {};
}

}  // namespace nearwire::guest
