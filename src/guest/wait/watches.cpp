#include "guest/wait/watches.hpp"

#include "guest/link/mailbox.hpp"
#include "guest/socket/arrival.hpp"
#include "guest/socket/echo.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/peers_death.hpp"
#include "guest/wait/lanes.hpp"
#include "guest/wait/ready_list.hpp"

namespace nearwire::guest {

Slab<EpollSet, kMaxEpollSets> epoll_sets;

namespace {

using Shot = Watch::Shot;

// The kernel is asked about each twin at each of their events, so further ones stay on TCP.
constexpr uint32_t kMostTwins = 8;

Slab<Watch, 1 << 20> watches;

// ---- With the set's lock

// A registration outlives its descriptor, whose number may name another file by now.
bool is_named(const Watch& watch) {
  return file_at(watch.descriptor) == watch.target || watch.descriptor == watch.target->descriptor;
}

uint32_t events_for_kernel(const Watch& watch) {
  if (watch.shot == Shot::kFired) return (watch.events & ~kEventBits) | kAlwaysReported;
  return (watch.events & ~(watch.is_muted ? kWritable : 0)) | kAlwaysReported;
}

// One that is level-triggered for room is looked at in every wait, or has bytes on TCP that will bring a
// reset.
bool would_miss_fin(const Watch& watch) {
  if ((watch.events & (kReadable | EPOLLRDHUP)) != 0 || !watch.is_guests || watch.shot != Shot::kArmed)
    return false;
  const Socket* socket = socket_of(watch);
  return socket != nullptr && socket->slot.load() != nullptr &&
         ((watch.events & kWritable) == 0 || is_edge_triggered(watch));
}

void mind_fin(const Watch& watch) {
  if (would_miss_fin(watch) && !std::exchange(watch.set->may_miss_fins, true)) wake_a_sleeper(*watch.set);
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

uint32_t count_guests_twins(const Watch& watch) {
  uint32_t count = 0;
  for (Watch* other = watch.set->by_data.chain_of(watch.data); other != nullptr && other->is_guests;
       other = other->by_data.next) {
    count += other->data == watch.data && other != &watch ? 1 : 0;
  }
  return count;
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
  if (Socket* socket = socket_of(watch)) socket->holders.count_registration(-1);
  unlist(watch);
  keep_ring_shut(watch, false);
  note_hearing(watch, false);
  watch.set->by_data.remove(watch);
  if (std::exchange(watch.is_guests, false)) --watch.set->guests_watches;
  watch.target = nullptr;
}

// A one-shot that waited for a connect or for room may never be armed again.
bool is_spent(const Watch& watch, const Socket& socket) {
  return watch.shot == Shot::kUnknown && (watch.events & kReadable) == 0 && socket.slot.load() != nullptr &&
         (poll_now(socket.descriptor, watch.events & kWritable) & kWritable) != 0;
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

Watch* take_watch() {
  return watches.take();
}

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

void make_guests(Watch& watch, bool is_guests) {
  if (watch.is_guests == is_guests) return;
  EpollSet& set = *watch.set;
  set.by_data.remove(watch);
  watch.is_guests = is_guests;
  add_by_data(watch);
  is_guests ? ++set.guests_watches : --set.guests_watches;
  if (is_guests) return;
  if (watch.is_listed) ++set.doubts;
  const bool is_owed_edge = watch.has_edge;
  watch.is_muted = watch.has_edge = false;
  align_kernel(watch);
  if (is_owed_edge) have_kernel_raise_edge(watch);
  unlist(watch);
}

void free_watch(Watch& watch) {
  if (watch.target != nullptr) {
    part_from_target(watch);
  } else {
    watch.set->by_data.remove(watch);
    watch.set->by_descriptor.remove(watch);
    if (watch.tells_once) --watch.set->files_that_tell_once;
  }
  watch.set = nullptr;
  watches.give_back(watch);
}

Watch* watch_without_target(EpollSet& set, int descriptor) {
  Watch* watch = set.by_descriptor.chain_of(descriptor);
  while (watch != nullptr && watch->descriptor != descriptor) watch = watch->by_descriptor.next;
  return watch;
}

void free_watch_without_target(EpollSet& set, int descriptor) {
  if (Watch* watch = watch_without_target(set, descriptor)) free_watch(*watch);
}

bool catch_up(Watch& watch) {
  mind_fin(watch);
  if (Socket* socket = socket_of(watch)) {
    const uint32_t passed = channel::distance(watch.arrivals, ring_arrivals(*socket));
    watch.arrivals = (watch.arrivals + passed) & channel::kPositionMask;
    watch.has_edge |= (watch.events & kReadable) != 0 && has_buffered(*socket);
    if (!watch.has_edge && passed != 0 && watch.arrivals != 0 && is_edge_triggered(watch))
      expect_true_edge(*socket);
  } else {
    watch.has_edge = true;
  }
  if (!watch.has_edge && !watch.is_muted) return false;
  list(watch);
  wake_a_sleeper(*watch.set);
  return true;
}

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
  // Only the ready list can put its peer's end before other sockets' later bytes.
  const bool may_stay = was_guests && watch.set->shared == nullptr && watch.set->has_process_bell;
  const bool owes_end = may_stay && (watch.has_heard_end ? watch.has_edge : time_of_peers_end(socket) != 0);
  if (socket.is(State::kRing)) watch.has_heard_echo = false;
  const bool awaits_echo = may_stay && is_edge_triggered(watch) && !watch.has_heard_echo && may_echo(socket);
  make_guests(watch, (hears || knows_more || hides_errors || owes_edge || owes_end || awaits_echo) &&
                         watch.shot != Shot::kUnknown);
  note_hearing(watch, hears && (watch.events & EPOLLONESHOT) == 0 && watch.kernel_events != 0);
  if (!watch.is_guests) {
    if ((watch.events & EPOLLONESHOT) != 0 && watch.shot == Shot::kArmed) watch.shot = Shot::kUnknown;
    return false;
  }
  mind_fin(watch);
  if (!hears && !watch.is_muted) align_kernel(watch);
  // A child that has left its slot knows the count only as of its birth, which may be behind the watch's.
  const bool has_moved = socket.slot.load() != nullptr ? watch.arrivals != ring_arrivals(socket)
                                                       : has_missed_arrivals(watch, socket);
  const bool has_news = (!was_guests || watch.is_muted || has_moved) && catch_up(watch);
  if (hears) keep_ring_shut(watch, false);
  return has_news;
}

void tell_outer_sets(EpollSet& set) {
  if (set.watches == nullptr) return;
  const Locked watched(set.watches_lock);
  spread(set, News::kEdge);
}

bool prepare_set(EpollSet& set, Socket& socket, uint32_t events) {
  if (kernel_tells_all(socket)) return false;
  set.has_one_shots |= (events & EPOLLONESHOT) != 0;
  if (socket.slot.load() != nullptr) {
    const bool is_refused = !is_settled(socket) && !set.mappings.has(index_of(*socket.mapping)) &&
                            is_out_of_lane(set, *socket.mapping);
    if (!is_refused && listen_to(set, *socket.mapping)) return true;
    if (is_refused) socket.offering.is_out_of_lane = true;
  }
  if (socket.slot.load() == nullptr || has_buffered(socket)) make_mixed(set);
  return false;
}

// Not if another process may have changed the registration, which this would undo.
void have_kernel_raise_edge(Watch& watch) {
  if (is_edge_triggered(watch) && is_named(watch) && !has_changed_elsewhere(*watch.set))
    tell_kernel(watch, EPOLL_CTL_MOD);
}

void raise_again(EpollSet& set, epoll_event event) {
  if (has_changed_elsewhere(set)) return;
  for (Watch* watch = set.by_data.chain_of(event.data.u64); watch != nullptr; watch = watch->by_data.next) {
    if (watch->data != event.data.u64 || watch->is_guests || (watch->events & (EPOLLET | EPOLLONESHOT)) == 0)
      continue;
    if (watch->target != nullptr ? !is_named(*watch) : current_descriptor(*watch) < 0) continue;
    const bool is_exclusive = (watch->events & EPOLLEXCLUSIVE) != 0;  // which cannot be changed
    if (!is_exclusive || tell_kernel(*watch, EPOLL_CTL_DEL) == 0)
      tell_kernel(*watch, is_exclusive ? EPOLL_CTL_ADD : EPOLL_CTL_MOD);
  }
}

bool align_kernel(Watch& watch) {
  const bool is_off = watch.shot == Shot::kFired || watch.shot == Shot::kRemoved;
  if (is_off && watch.kernel_events == 0) return true;
  if (watch.shot == Shot::kUnknown ||
      (watch.shot != Shot::kRemoved && watch.kernel_events == events_for_kernel(watch)))
    return true;
  if (watch.shot == Shot::kRemoved) ++watch.set->late_removals;
  return is_named(watch) &&
         tell_kernel(watch, watch.shot == Shot::kRemoved ? EPOLL_CTL_DEL : EPOLL_CTL_MOD) == 0;
}

int current_descriptor(const Watch& watch) {
  if (watch.target != nullptr) return watch.target->descriptor;
  return watch.inode != 0 && inode_of(watch.descriptor) == watch.inode ? watch.descriptor : -1;
}

// Many kinds of file share one inode, so a descriptor stands for its registration only while it has events.
bool confirm_twin(Watch& watch) {
  const auto is_there = [](const Watch& other) {
    return other.target != nullptr ||
           (!other.tells_once && current_descriptor(other) >= 0 &&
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

// The loss posts a notice, and the reset that follows is reported by the kernel.
void look_for_missed_fins(EpollSet& set) {
  if (rough_now() < set.fins_due_at) return;
  set.fins_due_at = rough_now() + kBetweenLooksForFins / 2;
  set.may_miss_fins = false;
  set.by_data.for_each([&set](const Watch& watch) {
    if (!would_miss_fin(watch)) return;
    set.may_miss_fins = true;
    Socket& socket = *socket_of(watch);
    if (!has_bytes_at_stake(socket)) return;
    if (const uint32_t events = poll_now(socket.descriptor, POLLRDHUP); (events & POLLRDHUP) != 0)
      events_after_death(socket, events);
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
  if (set.is_mixed && !make_mixed(set) && set.has_process_bell) do_without_bells(set);
}

void review_watches_locked(Socket& socket) {
  const Locked watched(socket.watches_lock);
  for (Watch* next = socket.watches; next != nullptr;) {
    Watch& watch = *std::exchange(next, next->next_of_target);
    EpollSet& set = *watch.set;
    const bool may_hear = watch.shot != Shot::kUnknown && prepare_set(set, socket, watch.events);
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
  if (socket.has(Fact::kPeerHasClosed)) for_each_watch(socket, have_kernel_raise_edge);
  if (socket.watches == nullptr || !has_buffered(socket)) return;
  const Locked watched(socket.watches_lock);
  spread(socket, News::kEdge);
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
  set->scans = {};
  set->vain_wakes = 0;
  set->keeps_to_lane_until = 0;
  set->may_miss_fins = false;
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
