// epoll_ctl, and how a watch passes between the kernel and the guest.
//
// Many event loops switch a socket between EPOLLIN, EPOLLOUT and no registration several times a request.
// While its rings run, the kernel has nothing to say about it but that it is writable. So the kernel's
// registration may lag: it stays as it was, and only the watch changes. The kernel is told when it reports
// the socket, when a descriptor closes, and before anyone but the set's one thread can look at the set.
#include <sys/stat.h>

#include "guest/link/mailbox.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/wait/ready_list.hpp"

namespace nearwire::guest {

Slab<EpollSet, kMaxEpollSets> epoll_sets;

namespace {

using Shot = Watch::Shot;

// The kernel is asked about each twin at each of their events, so further ones stay on TCP.
constexpr uint32_t kMostTwins = 8;

Slab<Watch, 1 << 20> watches;

Socket* socket_of(const Watch& watch) {
  return watch.target != nullptr && watch.target->kind == File::Kind::kSocket
             ? static_cast<Socket*>(watch.target)
             : nullptr;
}

// ---- With the set's lock

// A registration outlives its descriptor, whose number may name another file by now.
bool is_named(const Watch& watch) {
  return file_at(watch.descriptor) == watch.target || watch.descriptor == watch.target->descriptor;
}

bool is_edge_triggered(const Watch& watch) {
  return (watch.events & (EPOLLET | EPOLLONESHOT)) == EPOLLET;
}

// 0 if the descriptor is closed.
uint32_t inode_of(int descriptor) {
  struct stat status {};
  sys(SYS_fstat, descriptor, &status);
  return static_cast<uint32_t>(status.st_ino);
}

uint32_t events_for_kernel(const Watch& watch) {
  if (watch.shot == Shot::kFired) return (watch.events & ~kEventBits) | kAlwaysReported;
  return (watch.events & ~(watch.is_muted ? kWritable : 0)) | kAlwaysReported;
}

// Whether the set's waits hear the kernel for the watch's socket, which then need not ask it.
void note_hearing(const Watch& watch, bool hears) {
  if (Socket* socket = socket_of(watch))
    socket->flow.set_asked_at.store_release(hears ? &watch.set->kernel_asked_at : nullptr);
}

long tell_kernel(Watch& watch, int operation) {
  if (operation == EPOLL_CTL_DEL) note_hearing(watch, false);
  epoll_event event{events_for_kernel(watch), {.u64 = watch.data}};
  const long result = sys(SYS_epoll_ctl, watch.set->descriptor, operation, watch.descriptor, &event);
  if (result == 0) watch.kernel_events = operation == EPOLL_CTL_DEL ? 0 : event.events;
  watch.set->kernel_is_due = true;
  return result;
}

// Enters the watch by its data, and marks it and its twins as such.
void add_by_data(Watch& watch) {
  EpollSet& set = *watch.set;
  watch.has_twin = false;
  for (Watch* other = set.by_data.chain_of(watch.data); other != nullptr; other = other->by_data.next) {
    if (other->data != watch.data) continue;
    watch.has_twin = other->has_twin = true;
    if (!other->is_guests) break;
    if (!other->is_muted) align_kernel(*other);
  }
  set.by_data.add(watch);
}

uint32_t count_guests_twins(const Watch& watch) {
  uint32_t count = 0;
  for (Watch* other = watch.set->by_data.chain_of(watch.data); other != nullptr && other->is_guests;
       other = other->by_data.next) {
    count += other->data == watch.data && other != &watch ? 1 : 0;
  }
  return count;
}

void make_guests(Watch& watch, bool is_guests) {
  if (watch.is_guests == is_guests) return;
  EpollSet& set = *watch.set;
  set.by_data.remove(watch);
  watch.is_guests = is_guests;
  add_by_data(watch);
  is_guests ? ++set.guests_watches : --set.guests_watches;
  if (is_guests) return;
  const bool is_owed_edge = watch.has_edge;
  watch.is_muted = watch.has_edge = false;
  align_kernel(watch);
  if (is_owed_edge) have_kernel_raise_edge(watch);
  unlist(watch);
}

void keep_ring_shut(Watch& watch, bool shut) {
  Socket* socket = socket_of(watch);
  if (socket == nullptr || std::exchange(watch.keeps_ring_shut, shut) == shut) return;
  shut ? static_cast<void>(begin_kernel_wait(*socket)) : end_kernel_wait(*socket);
}

// Also with the target's watches_lock.
void part_from_target(Watch& watch) {
  Watch** link = &watch.target->watches;
  while (*link != &watch) link = &(*link)->next_of_target;
  *link = watch.next_of_target;
  unlist(watch);
  keep_ring_shut(watch, false);
  note_hearing(watch, false);
  watch.set->by_data.remove(watch);
  if (std::exchange(watch.is_guests, false)) --watch.set->guests_watches;
  watch.target = nullptr;
}

// Likewise.
void free_watch(Watch& watch) {
  if (watch.target != nullptr) {
    part_from_target(watch);
  } else {
    watch.set->by_data.remove(watch);
    watch.set->by_descriptor.remove(watch);
  }
  watch.set = nullptr;
  watches.give_back(watch);
}

// The closing of such a file is not seen, so its watch lasts until the number is used in the set again,
// or until it is in the way as a twin.
void free_watch_without_target(EpollSet& set, int descriptor) {
  Watch* watch = set.by_descriptor.chain_of(descriptor);
  while (watch != nullptr && watch->descriptor != descriptor) watch = watch->by_descriptor.next;
  if (watch != nullptr) free_watch(*watch);
}

Watch* find_watch(const File* target, const EpollSet& set, int descriptor) {
  Watch* watch = target != nullptr ? target->watches : nullptr;
  while (watch != nullptr && (watch->set != &set || watch->descriptor != descriptor))
    watch = watch->next_of_target;
  return watch;
}

// Lists a new or changed watch of the guest's for what its target already has. True if it has anything.
bool catch_up(Watch& watch) {
  if (Socket* socket = socket_of(watch)) {
    watch.arrivals = ring_arrivals(*socket);
    watch.has_edge |= (watch.events & kReadable) != 0 && has_buffered(*socket);
  } else {
    watch.has_edge = true;
  }
  if (!watch.has_edge && !watch.is_muted) return false;
  list(watch);
  wake_a_sleeper(*watch.set);
  return true;
}

// Changes one of the guest's watches with no system call, if the kernel's registration may stay as it is.
bool change_alone(Watch& watch, int operation, const epoll_event& wanted) {
  Socket* socket = socket_of(watch);
  const bool is_removal = operation == EPOLL_CTL_DEL;
  const bool succeeds =
      watch.shot == Shot::kRemoved ? operation == EPOLL_CTL_ADD : is_removal || operation == EPOLL_CTL_MOD;
  if (!succeeds || socket == nullptr || !watch.is_guests || watch.keeps_ring_shut) return false;
  if (!is_removal && wanted.data.u64 != watch.data) return false;
  const uint32_t events = is_removal ? 0 : wanted.events;
  // A one-shot that only its ring has fired is still armed in the kernel.
  const bool is_same_shot = (events & (EPOLLONESHOT | EPOLLEXCLUSIVE)) == EPOLLONESHOT &&
                            !watch.set->is_seen_outside && watch.kernel_events == (events | kAlwaysReported);
  const bool is_covered = (watch.kernel_events & ~kEventBits) == 0 &&
                          (watch.kernel_events & kWritable) == 0 && watch.kernel_events != 0 &&
                          (events & ~(watch.kernel_events | EPOLLOUT)) == 0;
  if (!is_same_shot && !(is_covered && may_lag(watch) && writes_to_ring(*socket))) return false;
  unlist(watch);
  watch.events = events;
  watch.shot = is_removal ? Shot::kRemoved : Shot::kArmed;
  watch.has_edge = false;
  watch.is_muted = !is_same_shot && (events & EPOLLOUT) != 0;
  if (!is_removal) catch_up(watch);
  return true;
}

// With no set's lock.
void tell_outer_sets(EpollSet& set) {
  if (set.watches == nullptr) return;
  const Locked watched(set.watches_lock);
  spread(set, News::kEdge);
}

// What a watch needs of its set, so that the set hears its socket's ring.
bool is_ready_for(const EpollSet& set, const Socket& socket, uint32_t events) {
  return socket.slot.load() != nullptr && set.mappings.has(index_of(*socket.mapping)) &&
         ((events & EPOLLONESHOT) == 0 || set.bells_apart >= 0);
}

// Bytes raise an edge even if they are read before the next wait. The slot's mark would have told of them.
bool has_missed_arrivals(const Watch& watch, const Socket& socket) {
  const uint32_t missed = channel::distance(watch.arrivals, ring_arrivals(socket));
  return (watch.events & kReadable) != 0 && missed > 0 && missed < channel::kPositionMask / 2;
}

// A one-shot that waited for a connect or for room may never be armed again. While it has yet to fire, the
// kernel would report a hand-back to it as a hang-up.
bool is_spent(const Watch& watch, const Socket& socket) {
  return watch.shot == Shot::kUnknown && (watch.events & kReadable) == 0 && socket.slot.load() != nullptr &&
         (poll_now(socket.descriptor, watch.events & kWritable) & kWritable) != 0;
}

// Gives the watch to the guest or to the kernel, as its socket now requires. `may_hear` is false if its ring
// must stay shut in any case. Returns whether the watch has news.
bool choose_reporter(Watch& watch, Socket& socket, bool may_hear) {
  const bool hears = may_hear && watch.shot != Shot::kUnknown &&
                     is_ready_for(*watch.set, socket, watch.events) &&
                     (watch.is_guests || count_guests_twins(watch) < kMostTwins);
  hears ? scan_slot(*watch.set, *socket.mapping, socket.slot_index)
        : keep_ring_shut(watch, !is_spent(watch, socket));
  const bool knows_more = socket.path == Path::kRing ? has_buffered(socket) : !kernel_tells_all(socket);
  // The kernel would still report an error on a one-shot that only the guest has fired, or that it has shown
  // already.
  const bool hides_errors = (watch.shot == Shot::kFired && watch.kernel_events != 0) || watch.has_shown_reset;
  const bool was_guests = watch.is_guests;
  watch.has_edge |= was_guests && !(hears && socket.is(State::kRing)) && has_missed_arrivals(watch, socket);
  // The kernel cannot be made to raise the edge for such a registration.
  const bool owes_edge = was_guests && watch.has_edge && is_edge_triggered(watch) &&
                         ((watch.events & EPOLLEXCLUSIVE) != 0 || !is_named(watch));
  make_guests(watch, (hears || knows_more || hides_errors || owes_edge) && watch.shot != Shot::kUnknown);
  note_hearing(watch, hears && (watch.events & EPOLLONESHOT) == 0 && watch.kernel_events != 0);
  if (!watch.is_guests) {
    if ((watch.events & EPOLLONESHOT) != 0 && watch.shot == Shot::kArmed) watch.shot = Shot::kUnknown;
    return false;
  }
  if (!hears && !watch.is_muted) align_kernel(watch);
  // A child that has left its slot knows the count only as of its birth, which may be behind the watch's.
  const bool has_moved = socket.slot.load() != nullptr ? watch.arrivals != ring_arrivals(socket)
                                                       : has_missed_arrivals(watch, socket);
  const bool has_news = (!was_guests || watch.is_muted || has_moved) && catch_up(watch);
  if (hears) keep_ring_shut(watch, false);
  return has_news;
}

// One epoll_ctl, with its target's watches_lock if it has a target.
class Control {
 public:
  Control(EpollSet& set, File* target, const Call& call, const epoll_event& wanted)
      : set_(set),
        target_(target),
        operation_(static_cast<int>(call.arg[1])),
        descriptor_(static_cast<int>(call.arg[2])),
        wanted_(wanted) {}

  // `may_hear` is as for `choose_reporter`.
  Controlled run(bool may_hear) {
    const Controlled controlled = change(may_hear);
    if (has_news_) tell_outer_sets(set_);
    return controlled;
  }

  // Whether the set must still be made mixed, because its socket changed meanwhile.
  [[nodiscard]] bool is_unfinished() const { return is_unfinished_; }

 private:
  Controlled change(bool may_hear) {
    const Locked locked(set_.lock);
    note_caller(set_, front::this_thread());
    Watch* old = find_watch(target_, set_, descriptor_);
    if (old != nullptr && change_alone(*old, operation_, wanted_)) return {};
    if (old != nullptr && old->shot == Shot::kRemoved) {
      align_kernel(*old);
      free_watch(*std::exchange(old, nullptr));
    }
    if (const long result = sys(SYS_epoll_ctl, set_.descriptor, operation_, descriptor_, &wanted_);
        result != 0)
      return {result, false};
    set_.kernel_is_due = true;
    if (set_.shared != nullptr) count_change(set_);
    Watch* made = operation_ == EPOLL_CTL_DEL ? nullptr : watches.take();
    const bool kept_shut = old != nullptr && made != nullptr && std::exchange(old->keeps_ring_shut, false);
    old != nullptr ? free_watch(*old) : free_watch_without_target(set_, descriptor_);
    if (made != nullptr) enter(*made, kept_shut, may_hear);
    return {0, made == nullptr && operation_ != EPOLL_CTL_DEL && target_ != nullptr};
  }

  void enter(Watch& watch, bool keeps_ring_shut, bool may_hear) {
    const SlabPlace place = watch.slab;
    watch = {};
    watch.slab = place;
    watch.set = &set_;
    watch.target = target_;
    watch.data = wanted_.data.u64;
    watch.events = wanted_.events;
    watch.keeps_ring_shut = keeps_ring_shut;
    watch.kernel_events = wanted_.events | kAlwaysReported;
    watch.descriptor = descriptor_;
    add_by_data(watch);
    if (target_ == nullptr) {
      watch.inode = inode_of(descriptor_);
      return set_.by_descriptor.add(watch);
    }
    watch.next_of_target = std::exchange(target_->watches, &watch);
    if (Socket* socket = socket_of(watch)) {
      socket->offering.lane = 1 + set_.slab.index % kSleepersLanes;
      set_.has_watched_connection |= !socket->is(State::kListening);
      has_news_ = choose_reporter(watch, *socket, may_hear);
    } else {
      make_guests(watch, true);  // as every watch on a set is
      has_news_ = catch_up(watch);
    }
    is_unfinished_ = watch.is_guests && !set_.is_mixed;
  }

  EpollSet& set_;
  File* target_;
  int operation_;
  int descriptor_;
  const epoll_event& wanted_;
  bool has_news_ = false;
  bool is_unfinished_ = false;
};

// With process_lock. Readies the set for a watch on the socket. False if it could not hear the socket's ring.
bool prepare(EpollSet& set, Socket& socket, uint32_t events) {
  if (kernel_tells_all(socket)) return false;
  set.has_one_shots |= (events & EPOLLONESHOT) != 0;
  if (socket.slot.load() != nullptr && listen_to(set, *socket.mapping)) return true;
  if (socket.slot.load() == nullptr || has_buffered(socket)) make_mixed(set);
  return false;
}

Controlled control_socket(EpollSet& set, Socket& socket, const Call& call, const epoll_event& wanted) {
  if (set.shared != nullptr && static_cast<int>(call.arg[1]) == EPOLL_CTL_ADD) before_adding(set, socket);
  bool may_hear = set.shared == nullptr && set.watches == nullptr && is_ready_for(set, socket, wanted.events);
  const bool is_prepared =
      may_hear || kernel_tells_all(socket) || static_cast<int>(call.arg[1]) == EPOLL_CTL_DEL;
  if (!is_prepared) {
    const Locked locked(process_lock);
    may_hear = prepare(set, socket, wanted.events);
  }
  Control control(set, &socket, call, wanted);
  Controlled controlled{-EBADF, false};
  {
    const Locked watched(socket.watches_lock);
    if (file_at(call.arg[2]) == &socket) controlled = control.run(may_hear);
  }
  if (control.is_unfinished()) {
    const Locked locked(process_lock);
    review_watches_locked(socket);
  }
  if (set.shared != nullptr) serve_other_users(set, socket);
  return controlled;
}

Controlled control_inner_set(EpollSet& outer, EpollSet& inner, const Call& call, const epoll_event& wanted) {
  if (inner.shared != nullptr) use_shared_set(inner);
  const Locked locked(process_lock);
  expose(inner);
  outer.has_one_shots |= (wanted.events & EPOLLONESHOT) != 0;
  make_mixed(outer);
  Controlled controlled{};
  {
    const Locked watched(inner.watches_lock);
    controlled = Control(outer, &inner, call, wanted).run(false);
  }
  if (controlled.result != 0 || static_cast<int>(call.arg[1]) == EPOLL_CTL_DEL) return controlled;
  inner.mappings.for_each(
      [&](Mapping& mapping) { controlled.is_unheard |= !listen_for_inner_set(outer, mapping); });
  return controlled;
}

// Takes the file's lock, and each watch's set's lock around its visit.
template <typename Visit>
void for_each_watch(File& file, Visit visit) {
  if (file.watches == nullptr) return;
  const Locked watched(file.watches_lock);
  for (Watch* watch = file.watches; watch != nullptr; watch = watch->next_of_target) {
    const Locked locked(watch->set->lock);
    visit(*watch);
  }
}

}  // namespace

// Not if another process may have changed the registration, which this would undo.
void have_kernel_raise_edge(Watch& watch) {
  if (is_edge_triggered(watch) && is_named(watch) && !has_changed_elsewhere(*watch.set))
    tell_kernel(watch, EPOLL_CTL_MOD);
}

bool align_kernel(Watch& watch) {
  const bool is_off = watch.shot == Shot::kFired || watch.shot == Shot::kRemoved;
  if (is_off && watch.kernel_events == 0) return true;
  if (watch.shot == Shot::kUnknown ||
      (watch.shot != Shot::kRemoved && watch.kernel_events == events_for_kernel(watch)))
    return true;
  return is_named(watch) &&
         tell_kernel(watch, watch.shot == Shot::kRemoved ? EPOLL_CTL_DEL : EPOLL_CTL_MOD) == 0;
}

// Many kinds of file share one inode, so a descriptor stands for its registration only while it has events.
bool confirm_twin(Watch& watch) {
  const auto is_there = [](const Watch& other) {
    return other.target != nullptr ||
           (other.inode != 0 && inode_of(other.descriptor) == other.inode &&
            poll_now(other.descriptor, other.events & kEventBits) != 0) ||
           may_be_registered(other);
  };
  for (Watch* next = watch.set->by_data.chain_of(watch.data); next != nullptr;) {
    Watch& other = *std::exchange(next, next->by_data.next);
    if (&other == &watch || other.data != watch.data) continue;
    if (is_there(other)) return true;
    free_watch(other);
  }
  return watch.has_twin = false;
}

void end_all_lag(EpollSet& set) {
  if (set.guests_watches == 0) return;
  set.by_data.for_each([](Watch& watch) {
    if (!watch.is_guests) return;
    watch.is_muted = false;
    align_kernel(watch);
  });
}

void note_other_thread(EpollSet& set, uint32_t thread) {
  if (thread == 0) thread = thread_number();
  if (set.thread == 0 || set.thread == thread) {
    set.thread = thread;
    return;
  }
  set.thread = EpollSet::kManyThreads;
  if (!set.is_seen_outside) end_all_lag(set);
}

void expose(EpollSet& set) {
  {
    const Locked locked(set.lock);
    if (!std::exchange(set.is_seen_outside, true)) end_all_lag(set);
    for (Watch* watch = set.first_ready; watch != nullptr; watch = watch->next_ready) {
      if (std::exchange(watch->is_muted, false)) align_kernel(*watch);
    }
  }
  if (set.is_mixed) make_mixed(set);
}

Controlled control_epoll(EpollSet& set, File* target, const Call& call) {
  epoll_event wanted{};
  if (static_cast<int>(call.arg[1]) != EPOLL_CTL_DEL &&
      !copy(&wanted, pointer<void>(call.arg[3]), sizeof wanted))
    return {make(call), false};
  if (set.shared != nullptr) use_shared_set(set);
  if (target == nullptr) return Control(set, nullptr, call, wanted).run(false);
  return target->kind == File::Kind::kEpoll
             ? control_inner_set(set, as_set(*target), call, wanted)
             : control_socket(set, static_cast<Socket&>(*target), call, wanted);
}

void review_watches_locked(Socket& socket) {
  const Locked watched(socket.watches_lock);
  for (Watch* next = socket.watches; next != nullptr;) {
    Watch& watch = *std::exchange(next, next->next_of_target);
    EpollSet& set = *watch.set;
    const bool may_hear = watch.shot != Shot::kUnknown && prepare(set, socket, watch.events);
    bool has_news = false;
    {
      const Locked locked(set.lock);
      set.kernel_is_due = true;
      if (watch.shot == Shot::kRemoved && !may_hear) {
        align_kernel(watch);
        free_watch(watch);
      } else {
        has_news = choose_reporter(watch, socket, may_hear);
      }
    }
    if (has_news) tell_outer_sets(set);
    set.guests_watches > 0 ? static_cast<void>(make_mixed(set)) : choose_path(set);
  }
}

void repeat_edge(Socket& socket) {
  if (socket.watches == nullptr || !has_buffered(socket)) return;
  const Locked watched(socket.watches_lock);
  spread(socket, News::kEdge);
}

void repeat_end(Socket& socket) {
  const Locked watched(socket.watches_lock);
  spread(socket, News::kEnd);
}

void expect_new_edge(Socket& socket) {
  for_each_watch(socket, [](Watch& watch) { watch.has_shown_reset = false; });
}

void align_watches(File& file) {
  for_each_watch(file, [](Watch& watch) {
    watch.is_muted = false;
    if (watch.is_guests) align_kernel(watch);
  });
}

// A process that only holds a shared set may have an old copy of the watch, and another user may arm it
// again.
void remove_fired_one_shots(int descriptor) {
  File* file = file_at(descriptor);
  if (file == nullptr || file->watches == nullptr) return;
  const Locked watched(file->watches_lock);
  for (Watch* watch = file->watches; watch != nullptr; watch = watch->next_of_target) {
    EpollSet& set = *watch->set;
    if (!set.has_one_shots || watch->descriptor != descriptor) continue;
    if (set.shared != nullptr && (set.sharing.joined_as == 0 || has_other_user(set))) continue;
    const Locked locked(set.lock);
    if (watch->shot != Shot::kFired || watch->kernel_events == 0) continue;
    watch->shot = Shot::kRemoved;
    align_kernel(*watch);
  }
}

void remove_registrations(Socket& socket) {
  for_each_watch(socket, [](Watch& watch) {
    if (is_named(watch)) tell_kernel(watch, EPOLL_CTL_DEL);
  });
}

void drop_watches(File& file, bool may_live_on) {
  if (file.watches == nullptr) return;
  const Locked watched(file.watches_lock);
  while (Watch* watch = file.watches) {
    EpollSet& set = *watch->set;
    const bool was_guests = watch->is_guests;
    {
      const Locked locked(set.lock);
      if (may_live_on && watch->shot != Shot::kRemoved) {
        part_from_target(*watch);
        watch->inode = 0;
        free_watch_without_target(set, watch->descriptor);
        add_by_data(*watch);
        set.by_descriptor.add(*watch);
      } else {
        free_watch(*watch);
      }
    }
    if (was_guests) choose_path(set);
  }
}

void for_each_target(EpollSet& set, bool guests_only, void (*visit)(File&)) {
  for (Watch& watch : watches) {
    File* target = nullptr;
    if (watch.set == &set) {
      const Locked locked(set.lock);
      if (watch.set == &set && (watch.is_guests || !guests_only)) target = watch.target;
    }
    if (target != nullptr) visit(*target);
  }
}

EpollSet* new_epoll_set() {
  EpollSet* set = epoll_sets.take();
  if (set == nullptr) return nullptr;
  const Locked locked(set->lock);
  set->thread = 0;
  set->bells_apart = -1;
  set->is_mixed = set->is_seen_outside = set->has_one_shots = set->has_watched_connection = false;
  return set;
}

void change_descriptor(EpollSet& set, int descriptor) {
  if (descriptor < 0) stop_listening(set, true);
  const Locked locked(set.lock);
  set.descriptor = descriptor;
}

void free_epoll_set(EpollSet& set) {
  stop_listening(set, true);
  set.lock.lock();
  set.by_data.for_each([&set](Watch& watch) {
    // Out of order, but no call can be changing this set's watches any more, and process_lock keeps the
    // target.
    File* target = watch.target;
    if (target == nullptr) return free_watch(watch);
    set.lock.unlock();
    const Locked watched(target->watches_lock);
    set.lock.lock();
    free_watch(watch);
  });
  set.by_data.release();
  set.by_descriptor.release();
  set.lock.unlock();
  stop_sharing(set);
  set.kind = File::Kind::kFree;
  epoll_sets.give_back(set);
}

void forget_watches_holder() {
  epoll_sets.forget_holder();
  watches.forget_holder();
}

}  // namespace nearwire::guest
