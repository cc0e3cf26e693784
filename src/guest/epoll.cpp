// Watches, and how news reaches them. Waiting is in epoll_wait.cpp.
#include "guest/epoll.hpp"

#include <iterator>

#include "guest/offers.hpp"
#include "guest/readiness.hpp"
#include "guest/session.hpp"
#include "guest/signals.hpp"

namespace nearwire::guest {

Slab<EpollSet, kMaxEpollSets> epoll_sets;
Slab<Watch, Tag::kFirstBell> watches;

namespace {

// The most recent ones are kept.
Watch* orphans[1024];
uint32_t orphans_made;

// With the set's lock.
void free_watch(Watch& watch) {
  dequeue(watch);
  --watch.set->watch_count;
  watch.set = nullptr;
  watch.target = nullptr;
  watch.generation = (watch.generation + 1) % Tag::kGenerations;
  watches.give_back(watch);
}

// With both locks.
void unlink(Watch& watch) {
  Watch** link = &watch.target->watches;
  while (*link != &watch) link = &(*link)->next_of_target;
  *link = watch.next_of_target;
}

void free_orphan(Watch* watch) {
  if (watch == nullptr || watch->set == nullptr || watch->target != nullptr) return;
  EpollSet& set = *watch->set;
  const Locked locked(set.lock);
  if (watch->set == &set && watch->target == nullptr) free_watch(*watch);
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

void listen(EpollSet& set, Mapping& mapping) {
  if (!set.mappings.add(index_of(mapping))) return;
  set.polled.add(index_of(mapping));
  {
    const Locked locked(set.lock);
    if (set.has_bells) {
      set.lacks_a_bell |= !watch_bell(set.descriptor, mapping.bell, Tag::kFirstBell + index_of(mapping)) ||
                          !watch_bell(set.descriptor, process_bell(), Tag::kProcessBell);
    } else {
      wake_a_sleeper(set);
    }
  }
  listen_to_mapping(set, mapping);
}

// With the target's watches_lock.
long apply(EpollSet& set, File& target, const Call& call, const epoll_event& wanted) {
  const int operation = static_cast<int>(call.arg[1]);
  const int descriptor = static_cast<int>(call.arg[2]);
  Watch* old = find_watch(target, set, descriptor);
  const Locked locked(set.lock);
  Watch* fresh = nullptr;
  if (operation == EPOLL_CTL_DEL) {
    if (const long result = make(call); result != 0) return result;
  } else {
    fresh = watches.take();
    if (fresh == nullptr) return -ENOSPC;
    const uint16_t generation = fresh->generation;
    *fresh = {};
    fresh->generation = generation;
    fresh->target = &target;
    fresh->set = &set;
    fresh->descriptor = descriptor;
    fresh->events = wanted.events;
    fresh->data = wanted.data.u64;
    fresh->muted = fresh->awaits_room = (wanted.events & (kWritable | EPOLLEXCLUSIVE)) == EPOLLOUT &&
                                        target.kind == File::Kind::kSocket &&
                                        static_cast<Socket&>(target).throttled.load();
    ++set.watch_count;
    if (const long result = tell_kernel(*fresh, operation); result != 0) return free_watch(*fresh), result;
    fresh->next_of_target = target.watches;
    target.watches = fresh;
    if (fresh->muted) enqueue(*fresh), wake_a_sleeper(set);
    set.kernel_is_due.store_release(true);
  }
  if (old != nullptr) {
    unlink(*old);
    free_watch(*old);
  }
  return 0;
}

// Queues a new or changed watch for what its target already has.
void catch_up(EpollSet& set, File& target, int descriptor) {
  Socket* socket = target.kind == File::Kind::kSocket ? static_cast<Socket*>(&target) : nullptr;
  const bool has_bytes =
      socket != nullptr ? has_buffered(*socket) : static_cast<EpollSet&>(target).ready_count > 0;
  const bool throttled = socket != nullptr && socket->throttled.load();
  if (!has_bytes && !throttled) return;
  if (process_bell() < 0) {
    const Locked locked(process_lock);
    make_process_bell();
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

template <typename Visit>
void for_each_watch_in(EpollSet& set, Visit&& visit) {
  for (Watch& watch : watches) {
    if (set.watch_count == 0) return;
    if (watch.set == &set) visit(watch);
  }
}

}  // namespace

bool watch_bell(int epoll, int bell, uint32_t tag_index) {
  epoll_event event{EPOLLIN | EPOLLET, {.u64 = Tag::of(tag_index).value}};
  return sys(SYS_epoll_ctl, epoll, EPOLL_CTL_MOD, bell, &event) == 0 ||
         sys(SYS_epoll_ctl, epoll, EPOLL_CTL_ADD, bell, &event) == 0;
}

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

void wake_a_sleeper(EpollSet& set) {
  if (set.sleepers.load() > 0) watch_bell(set.descriptor, process_bell(), Tag::kProcessBell);
}

long tell_kernel(Watch& watch, int operation) {
  epoll_event event{watch.events & ~(watch.muted ? kWritable : 0),
                    {.u64 = Tag::of(watches.index_of(watch), watch.generation).value}};
  return sys(SYS_epoll_ctl, watch.set->descriptor, operation, watch.descriptor, &event);
}

void notice_ring(Socket& socket, uint32_t arrived, const EpollSet* awake) {
  const Locked locked(socket.watches_lock);
  if (socket.noticed != arrived) spread(socket, News::kBytes, awake);
  socket.noticed = arrived;
  if (socket.throttled.load()) spread(socket, News::kRoom, awake);
}

void harvest(const MappingSet& from, EpollSet& awake) {
  from.for_each([&](Mapping& mapping) {
    for (uint32_t word = 0; word < channel::kReadyWords; ++word) {
      Atomic<uint64_t>& ready = mapping.doorbell().ready[word];
      for (uint64_t bits = ready.load() != 0 ? ready.exchange(0) : 0; bits != 0; bits &= bits - 1) {
        const uint32_t slot = word * 64 + __builtin_ctzll(bits);
        Socket* socket = mapping.sockets[slot].load();
        if (socket == nullptr) continue;
        const channel::Ring& ring = mapping.shared->slots[slot].ring[mapping.side];
        if (!is_running(ring)) awake.kernel_is_due.store_release(true);
        notice_ring(*socket, channel::Tail{ring.tail.load()}.written(), &awake);
      }
    }
  });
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
  {
    const Locked locked(target.watches_lock);
    if (file_at(descriptor) != &target) return -EBADF;
    if (const long result = apply(set, target, call, wanted); result != 0 || removing) return result;
  }
  if (target.kind == File::Kind::kEpoll) {
    const Locked locked(process_lock);
    static_cast<EpollSet&>(target).mappings.for_each([&](Mapping& mapping) { listen(set, mapping); });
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

void listen_to_mapping(File& file, Mapping& mapping) {
  const Locked locked(file.watches_lock);
  for (Watch* watch = file.watches; watch != nullptr; watch = watch->next_of_target)
    listen(*watch->set, mapping);
}

void install_bells(EpollSet& set) {
  if (set.has_bells) return;
  set.mappings.for_each([&](Mapping& mapping) {
    set.lacks_a_bell |= !watch_bell(set.descriptor, mapping.bell, Tag::kFirstBell + index_of(mapping));
  });
  if (!set.mappings.empty())
    set.lacks_a_bell |= !watch_bell(set.descriptor, process_bell(), Tag::kProcessBell);
  set.has_bells = true;
}

void remove_from_epoll_sets(Mapping& mapping) {
  for (EpollSet& set : epoll_sets) {
    if (!set.mappings.has(index_of(mapping))) continue;
    set.mappings.remove(index_of(mapping));
    set.polled.remove(index_of(mapping));
    // Closing the bell would not do it, since the other side has it open too.
    if (set.has_bells) sys(SYS_epoll_ctl, set.descriptor, EPOLL_CTL_DEL, mapping.bell, nullptr);
  }
}

void drop_watches(File& file, bool may_live_on) {
  const Locked watched(file.watches_lock);
  while (Watch* watch = file.watches) {
    Watch*& kept = orphans[orphans_made % std::size(orphans)];
    if (may_live_on) free_orphan(kept);
    const Locked locked(watch->set->lock);
    unlink(*watch);
    if (may_live_on) {
      dequeue(*watch);
      watch->target = nullptr;
      kept = watch;
      ++orphans_made;
    } else {
      free_watch(*watch);
    }
  }
}

void empty_epoll_set(EpollSet& set) {
  for_each_watch_in(set, [&](Watch& watch) {
    File* target = watch.target;
    if (target == nullptr) return free_orphan(&watch);
    const Locked watched(target->watches_lock);
    const Locked locked(set.lock);
    if (watch.set != &set || watch.target != target) return;
    unlink(watch);
    free_watch(watch);
  });
  set.mappings = {};
  set.polled = {};
}

void untag_epoll_set(EpollSet& set, void (*each)(File&)) {
  for_each_watch_in(set, [&](Watch& watch) {
    if (watch.target == nullptr) return;
    each(*watch.target);
    epoll_event event{watch.fired ? EPOLLONESHOT : watch.events, {.u64 = watch.data}};
    if ((watch.events & EPOLLEXCLUSIVE) != 0)
      sys(SYS_epoll_ctl, set.descriptor, EPOLL_CTL_DEL, watch.descriptor, nullptr);
    sys(SYS_epoll_ctl, set.descriptor, (watch.events & EPOLLEXCLUSIVE) != 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD,
        watch.descriptor, &event);
  });
  set.mappings.for_each(
      [&](Mapping& mapping) { sys(SYS_epoll_ctl, set.descriptor, EPOLL_CTL_DEL, mapping.bell, nullptr); });
  sys(SYS_epoll_ctl, set.descriptor, EPOLL_CTL_DEL, process_bell(), nullptr);
  empty_epoll_set(set);
}

}  // namespace nearwire::guest
