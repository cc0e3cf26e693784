// What wakes a thread that sleeps on a mixed set: the bells of its channels, and the process's own bell.
//
// At first they are in the program's set, so that one system call waits for everything. They move apart, to a
// private set that also holds the program's,
//
// - when the set is seen outside, where a bell would pass for an event; and
// - when it has a one-shot watch, since a thread must then take the kernel's events under the set's lock.
//
// The kernel polls a nested set's files twice for each event, and limits nesting. A set that would suffer
// from either does without bells, so its sockets' bytes come by TCP.
//
// A thread may already be asleep where it would miss them: on the direct path when the set becomes mixed, or
// in the program's set when they move apart. It is evicted by a level-triggered bell, which the last such
// thread takes out again.
//
// A program near its descriptor limit needs the bells' numbers, and may still have unread bytes that the
// kernel lacks. Bells are then scarce. No set takes the direct path, and threads sleep beside a set that has
// none: they poll it for a short while at a time, and take its events under the lock.
#include "guest/link/hang_up.hpp"
#include "guest/link/session.hpp"
#include "guest/link/sleep.hpp"
#include "guest/sys/descriptors.hpp"
#include "guest/sys/standard_numbers.hpp"
#include "guest/wait/event_buffer.hpp"
#include "guest/wait/scanning.hpp"

namespace nearwire::guest {
namespace {

constexpr uint32_t kEdge = EPOLLIN | EPOLLET;

int home_of_bells(const EpollSet& set) {
  return set.bells_apart >= 0 ? set.bells_apart : set.descriptor;
}

void remove_bell(int epoll, int bell) {
  sys(SYS_epoll_ctl, epoll, EPOLL_CTL_DEL, bell, nullptr);
}

// These need the set's lock.

bool add_process_bell(EpollSet& set) {
  return set.has_process_bell = register_tagged(home_of_bells(set), process_bell(), kEdge, Tag::kProcessBell);
}

bool has_misplaced_sleepers(const EpollSet& set) {
  return (set.sleepers_inside > 0 && place_to_sleep(set) != kInside) || is_noted(set.descriptor, Use::kWaits);
}

void evict_sleepers(EpollSet& set) {
  if (has_misplaced_sleepers(set))
    set.is_evicting = register_tagged(set.descriptor, process_bell(), EPOLLIN, Tag::kEviction);
}

bool move_bells_apart(EpollSet& set) {
  if (set.files_that_tell_once > 0 || bars_on_nesting > 0) return false;
  int apart = make_private(open_own(SYS_epoll_create1, EPOLL_CLOEXEC));
  bool is_made = apart >= 0 && register_tagged(apart, set.descriptor, EPOLLIN, Tag::kInnerSet);
  set.mappings.for_each([&](Mapping& mapping) { is_made = is_made && register_bell(apart, mapping); });
  if (!is_made) return close_private(apart), false;
  set.bells_apart = apart;
  take_bells_out_of_programs_set(set);
  return true;
}

// Its bell fires as it is added, so a sleeper wakes and asks the channel to ring.
bool add_channel(EpollSet& set, Mapping& mapping) {
  const uint32_t index = index_of(mapping);
  if (set.mappings.has(index)) return true;
  if (!live_mappings.has(index) || !register_bell(home_of_bells(set), mapping)) return false;
  enter_channel(set, mapping);
  return true;
}

// With process_lock alone. A thread that stayed asleep in a closed private set would hear no later bell. So
// the set stays open unless its sleepers leave in time.
void give_up_bells_apart(EpollSet& set) {
  constexpr int64_t kNap = 100 * kMicrosecond;
  const Locked locked(set.lock);
  int apart = std::exchange(set.bells_apart, -1);
  const auto has_sleepers = [&] { return set.sleepers > set.sleepers_inside + set.sleepers_beside; };
  if (has_sleepers() && register_tagged(apart, process_bell(), EPOLLIN, Tag::kEviction)) {
    for (int64_t waited = 0; has_sleepers() && waited < 100 * kMillisecond; waited += kNap) {
      set.lock.unlock();
      nap(kNap);
      set.lock.lock();
    }
    remove_bell(apart, process_bell());
  }
  if (!has_sleepers()) return close_private(apart);
  set.bells_apart = apart;
  if (set.is_mixed) add_process_bell(set);
}

// Only the process's bell tells an idle loop of the end of a channel that no set listens to. A process that
// merely holds a shared set does not wait on it.
bool awaits_seals(const EpollSet& set) {
  return set.has_watched_connection && set.descriptor >= 0 &&
         (set.shared == nullptr || set.sharing.joined_as != 0);
}

// No bell may lie where another process could take it for an event.
bool stays_mixed_for_seals(const EpollSet& set) {
  return !live_mappings.empty() && awaits_seals(set) && (set.shared == nullptr || set.bells_apart >= 0);
}

// Not even to evict another thread.
bool may_become_mixed(EpollSet& set) {
  return set.shared == nullptr ||
         (set.is_seen_outside && (*channel::single_threaded != 0 || !has_other_user(set)));
}

void drop_bells(EpollSet& set, bool touch_kernel) {
  const Locked locked(set.lock);
  if (touch_kernel && (set.has_process_bell || set.is_evicting) && set.descriptor >= 0)
    take_bells_out_of_programs_set(set);
  set.mappings.for_each([&](Mapping& mapping) { drop_channel(set, index_of(mapping)); });
  set.has_process_bell = set.is_evicting = false;
}

void choose_every_path() {
  for_each_set([](EpollSet& set) {
    if (set.descriptor >= 0) choose_path(set);
  });
}

}  // namespace

void take_bells_out_of_programs_set(EpollSet& set) {
  set.mappings.for_each([&](Mapping& mapping) { unregister_bell(set.descriptor, mapping); });
  remove_bell(set.descriptor, process_bell());
}

// A set with no bell is about to be made mixed, or its sleepers look again by themselves.
void wake_a_sleeper(EpollSet& set) {
  if (set.sleepers > 0 && set.has_process_bell && !(set.is_evicting && set.bells_apart < 0))
    register_tagged(home_of_bells(set), process_bell(), kEdge, Tag::kProcessBell);
}

void end_eviction_if_done(EpollSet& set) {
  if (has_misplaced_sleepers(set)) return;
  set.is_evicting = false;
  remove_bell(set.descriptor, process_bell());
  if (set.has_process_bell) register_tagged(home_of_bells(set), process_bell(), kEdge, Tag::kProcessBell);
}

void choose_path(EpollSet& set) {
  const Locked locked(set.lock);
  if (set.is_mixed && set.guests_watches == 0 && set.mappings.empty() && !set.is_evicting &&
      !is_noted(set.descriptor, Use::kWaits) && !stays_mixed_for_seals(set)) {
    set.is_mixed = false;
    if (set.has_process_bell) remove_bell(home_of_bells(set), process_bell());
    set.has_process_bell = false;
  }
  const bool has_work_for_others = set.shared != nullptr && set.sharing.joined_as == 0;
  set_path(set, set.is_mixed || has_work_for_others || bells_are_scarce.load() ? Path::kSet : Path::kDirect);
}

bool make_mixed(EpollSet& set) {
  const Locked locked(set.lock);
  const bool was_direct = set.path == Path::kDirect;
  const bool must_move = (set.is_seen_outside || set.has_one_shots) && set.bells_apart < 0;
  if (set.is_mixed && set.has_process_bell && !must_move) return true;
  const bool was_mixed = std::exchange(set.is_mixed, true);
  set_path(set, Path::kSet);
  if (was_direct) sync_notes();
  if (!was_mixed && is_noted(set.descriptor, Use::kWaits)) save_direct_arrays(set);
  const bool has_bells =
      make_process_bell() >= 0 && (!must_move || move_bells_apart(set)) && add_process_bell(set);
  if (!has_bells) bells_are_scarce.store(true);
  evict_sleepers(set);
  return has_bells;
}

void do_without_bells(EpollSet& set) {
  bells_are_scarce.store(true);
  drop_bells(set, true);
  give_up_bells_apart(set);
  review_guests_watches(set);
  const Locked locked(set.lock);
  if (set.is_mixed) evict_sleepers(set);
}

bool listen_to(EpollSet& set, Mapping& mapping) {
  if (has_other_user(set) || !make_mixed(set)) return false;
  {
    const Locked locked(set.lock);
    if (!add_channel(set, mapping)) return false;
  }
  // The watches of a set change only under process_lock.
  for (Watch* outer = set.watches; outer != nullptr; outer = outer->next_of_target) {
    if (!listen_for_inner_set(*outer->set, mapping)) return false;
  }
  return true;
}

bool listen_for_inner_set(EpollSet& outer, Mapping& mapping) {
  if (!listen_to(outer, mapping)) return false;
  const Locked locked(outer.lock);
  scan_slot(outer, mapping, channel::kSlots - 1);
  return true;
}

void stop_listening(EpollSet& set, bool touch_kernel) {
  drop_bells(set, touch_kernel);
  const Locked locked(set.lock);
  close_private(set.bells_apart);
}

void listen_for_seals() {
  for_each_set([](EpollSet& set) {
    if (!awaits_seals(set)) return;
    if (!live_mappings.empty() && may_become_mixed(set)) make_mixed(set);
    choose_path(set);
  });
}

void stop_listening_to(EpollSet& set, Mapping& mapping) {
  {
    const Locked locked(set.lock);
    unregister_bell(home_of_bells(set), mapping);
    drop_channel(set, index_of(mapping));
    wake_a_sleeper(set);  // which may have been looking at the doorbells in their old order
  }
  choose_path(set);
}

// Closing the bell would not take it out of a set, since the other side has it open too.
void forget_channel(Mapping& mapping) {
  BellSet::remove_from_all(mapping);
  for_each_set([&](EpollSet& set) {
    if (set.mappings.has(index_of(mapping))) stop_listening_to(set, mapping);
  });
}

void close_wait_descriptors() {
  const bool has_bytes = may_have_unread_bytes();
  if (has_bytes) {
    bells_are_scarce.store(true);
    choose_every_path();
    sync_notes();
  }
  for_each_set([has_bytes](EpollSet& set) {
    // Such a sleeper may just have been woken for an edge, and would not look again by itself.
    if (!has_bytes && set.guests_watches > 0 && set.sleepers > 0) return;
    drop_bells(set, true);
    give_up_bells_apart(set);
  });
  BellSet::close_all(false);
  close_ear();
}

void evict_misplaced_sleepers() {
  for_each_set([](EpollSet& set) {
    const Locked locked(set.lock);
    if (set.is_mixed && set.descriptor >= 0) evict_sleepers(set);
  });
}

bool may_have_unread_bytes() {
  bool has_any = false;
  for (Socket& socket : sockets) {
    has_any |= socket.is(State::kDraining) || (socket.is(State::kRing) && has_buffered(socket));
  }
  return has_any;
}

void review_scarcity() {
  static constinit Atomic<int64_t> due_at;
  const int64_t now = rough_now();
  if (now < due_at.load()) return;
  due_at.store(now + kSecond / 4);
  const Locked locked(process_lock);
  if (may_have_unread_bytes()) return;
  bells_are_scarce.store(false);
  choose_every_path();
}

}  // namespace nearwire::guest
