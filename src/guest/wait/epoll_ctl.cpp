// epoll_ctl.
//
// Many event loops switch a socket between EPOLLIN, EPOLLOUT and no registration several times a request.
// While its rings run, the kernel has nothing to say about it but that it is writable. So the kernel's
// registration may lag: it stays as it was, and only the watch changes. The kernel is told when it reports
// the socket, when a descriptor closes, and before anyone but the set's one thread can look at the set.
#include <linux/magic.h>
#include <linux/perf_event.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include "guest/socket/changing_hands.hpp"
#include "guest/socket/echo.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/wait/lanes.hpp"
#include "guest/wait/ready_list.hpp"
#include "guest/wait/watches.hpp"

namespace nearwire::guest {
namespace {

using Shot = Watch::Shot;

Watch* find_watch(const File* target, const EpollSet& set, int descriptor) {
  Watch* watch = target != nullptr ? target->watches : nullptr;
  while (watch != nullptr && (watch->set != &set || watch->descriptor != descriptor))
    watch = watch->next_of_target;
  return watch;
}

// A mount table, a sysctl, a pressure trigger or a perf event.
bool tells_once(int descriptor, const struct stat& file) {
  if (uint64_t id = 0; (file.st_mode & S_IFMT) == 0)
    return sys(SYS_ioctl, descriptor, PERF_EVENT_IOC_ID, &id) == 0;
  struct statfs system {};
  return S_ISREG(file.st_mode) && sys(SYS_fstatfs, descriptor, &system) == 0 &&
         (system.f_type == PROC_SUPER_MAGIC || system.f_type == CGROUP2_SUPER_MAGIC);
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
  const bool rings_speak = (events & EPOLLOUT) != 0 ? is_surely_writable(*socket) : writes_to_ring(*socket);
  if (!is_same_shot && !(is_covered && may_lag(watch) && rings_speak)) return false;
  unlist(watch);
  watch.events = events;
  watch.shot = is_removal ? Shot::kRemoved : Shot::kArmed;
  watch.has_edge = false;
  watch.is_muted = !is_same_shot && (events & EPOLLOUT) != 0;
  if (!is_removal) catch_up(watch);
  return true;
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
    if (const Watch* same = target_ == nullptr ? watch_without_target(set_, descriptor_) : nullptr)
      told_once_ = same->tells_once;
    Watch* made = operation_ == EPOLL_CTL_DEL ? nullptr : take_watch();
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
      struct stat file {};
      sys(SYS_fstat, descriptor_, &file);
      watch.inode = static_cast<uint32_t>(file.st_ino);
      watch.tells_once = operation_ == EPOLL_CTL_ADD ? tells_once(descriptor_, file) : told_once_;
      if (watch.tells_once) ++set_.files_that_tell_once;
      return set_.by_descriptor.add(watch);
    }
    watch.next_of_target = std::exchange(target_->watches, &watch);
    if (Socket* socket = socket_of(watch)) {
      socket->holders.count_registration(1);
      if (operation_ == EPOLL_CTL_ADD) socket->holders.forget_claim();
      set_.has_watched_connection |= !socket->is(State::kListening);
      has_news_ = choose_reporter(watch, *socket, may_hear);
      if ((watch.events & EPOLLET) != 0) {
        expect_true_edge(*socket);
        socket->out.kernel_has_room.store_release(false);  // so that its first report of room leaves a sign
      }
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
  bool told_once_ = false;  // as the watch that it replaces had it
};

Controlled control_socket(EpollSet& set, Socket& socket, const Call& call, const epoll_event& wanted) {
  if (!begin_holding(socket)) return {-ENOMEM, false};
  if (static_cast<int>(call.arg[1]) != EPOLL_CTL_DEL) {
    if ((wanted.events & kReadable) != 0 || socket.offering.lane == 0) {
      const bool has_moved = std::exchange(socket.offering.lane, lane_of(set)) != lane_of(set);
      if (has_moved && static_cast<int>(call.arg[1]) == EPOLL_CTL_ADD)
        socket.offering.has_sought_lane = false;
    }
    seek_slot_if_new(socket, Ahead::kOfWait);
  }
  bool may_hear = set.shared == nullptr && set.watches == nullptr && is_ready_for(set, socket, wanted.events);
  const bool is_prepared =
      may_hear || kernel_tells_all(socket) || static_cast<int>(call.arg[1]) == EPOLL_CTL_DEL;
  if (!is_prepared) {
    const Locked locked(process_lock);
    may_hear = prepare_set(set, socket, wanted.events);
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

Controlled control_any(EpollSet& set, File* target, const Call& call, const epoll_event& wanted) {
  if (target == nullptr) return Control(set, nullptr, call, wanted).run(false);
  return target->kind == File::Kind::kEpoll
             ? control_inner_set(set, as_set(*target), call, wanted)
             : control_socket(set, static_cast<Socket&>(*target), call, wanted);
}

// Private sets count towards the kernel's limits on the depth of sets, and on the paths to one file.
[[gnu::cold]] Controlled control_without_nesting(EpollSet& set, File* target, const Call& call,
                                                 const epoll_event& wanted) {
  {
    const Locked locked(process_lock);
    ++bars_on_nesting;
    for_each_set([](EpollSet& each) {
      if (each.bells_apart >= 0) do_without_bells(each);
    });
  }
  const Controlled controlled = control_any(set, target, call, wanted);
  const Locked locked(process_lock);
  --bars_on_nesting;
  for (Socket& socket : sockets) {
    if (socket.is(State::kRing)) review_watches_locked(socket);
  }
  return controlled;
}

}  // namespace

Controlled control_epoll(EpollSet& set, File* target, const Call& call) {
  epoll_event wanted{};
  if (static_cast<int>(call.arg[1]) != EPOLL_CTL_DEL &&
      !copy(&wanted, pointer<void>(call.arg[3]), sizeof wanted))
    return {make(call), false};
  if (set.shared != nullptr) use_shared_set(set);
  Controlled controlled = control_any(set, target, call, wanted);
  if ((controlled.result == -ELOOP || controlled.result == -EINVAL) &&
      static_cast<int>(call.arg[1]) == EPOLL_CTL_ADD)
    controlled = control_without_nesting(set, target, call, wanted);
  if (target == nullptr && set.files_that_tell_once > 0 && set.bells_apart >= 0) {
    const Locked locked(process_lock);
    do_without_bells(set);
  }
  return controlled;
}

}  // namespace nearwire::guest
