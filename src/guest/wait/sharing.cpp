#include "guest/wait/sharing.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "guest/link/notices.hpp"
#include "guest/link/sleep.hpp"
#include "guest/socket/changing_hands.hpp"
#include "guest/socket/guard.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/sys/proc.hpp"
#include "guest/sys/standard_numbers.hpp"
#include "guest/wait/poll.hpp"
#include "guest/wait/ready_list.hpp"
#include "protocol/wire/registration.hpp"

namespace nearwire::guest {

// In memory that the holders share over fork.
struct SetUsers {
  static constexpr uint32_t kByExec = 1U << 31;  // with the id of a program that may not run under the guest

  static constexpr uint64_t kUnseenChange = uint64_t{1} << 32;

  // By any holder. The low half counts each epoll_ctl, and the high half each holder that may make them
  // unseen.
  Atomic<uint64_t> changes;
  Atomic<uint32_t> joins;
  Atomic<uint32_t> ids[1000];  // of the users, from the first on. 0 ends the list
};

namespace {

// In place of a dead user's id.
constexpr uint32_t kGone = UINT32_MAX;
// In place of one whose children nobody can find. It counts as a user until the set has no other holder.
constexpr uint32_t kHeirs = kGone - 1;
// Looking for a living user costs system calls, and each read of a socket that stays on TCP asks.
constexpr int64_t kBetweenSearches = 20 * kMillisecond;

// For a set that could get no memory to share. It always has another user, who has changed it.
SetUsers unknown_users;
Atomic<bool> any_set_is_shared;

uint32_t own_id() {
  return static_cast<uint32_t>(sys(SYS_getpid));
}

// True if that cannot be found out, or if the process has ended.
bool may_have_epoll_descriptor(uint32_t process) {
  const NumberedPath path("/proc/", process, "/fd");
  const auto may_be_set = [](long folder, const char* name, int /*number*/) {
    return link_says(folder, name, "anon_inode:[eventpoll]") != false;
  };
  // An ending process loses all its descriptors at once.
  return has_numbered_entry(path.text(), may_be_set) != false ||
         has_numbered_entry(path.text(), [](auto...) { return true; }) != true;
}

// Or a later descendant. Only the children of each one's first thread are listed.
bool may_have_child_with_epoll_descriptor(uint32_t process, int generations) {
  const long thread = open_own(SYS_open, NumberedPath("/proc/", process, "/task").text(), O_PATH | O_CLOEXEC);
  const long file = open_own(SYS_openat, thread, NumberedPath("", process, "/children").text(), O_CLOEXEC);
  if (thread >= 0) sys(SYS_close, thread);
  char list[512];
  const long size = file >= 0 ? sys(SYS_read, file, list, sizeof list) : 0;
  if (file >= 0) sys(SYS_close, file);
  if (size == sizeof list || (size > 0 && generations == 0)) return true;
  for (const char* next = list; next < list + size; ++next) {
    uint32_t child = 0;
    next = std::from_chars(next, list + size, child).ptr;
    if (may_have_epoll_descriptor(child) || may_have_child_with_epoll_descriptor(child, generations - 1))
      return true;
  }
  return false;
}

// What is to stand in a user's entry. A program that has ended with the set may have left it to children.
uint32_t review_user(uint32_t user) {
  if (user == kHeirs) return kHeirs;
  const uint32_t process = user & ~SetUsers::kByExec;
  if (!is_alive(process)) return process == user ? kGone : kHeirs;
  if (process == user || may_have_epoll_descriptor(process)) return user;
  return may_have_child_with_epoll_descriptor(process, 4) ? user : kGone;
}

// If the list is full, every holder already sees another user in it.
void add_user(SetUsers& users, uint32_t added) {
  for (Atomic<uint32_t>& entry : users.ids) {
    uint32_t user = entry.load();
    if (user == added || ((user == 0 || user == kGone) && entry.compare_exchange(user, added))) break;
  }
  users.joins.fetch_add(1);
}

void remove_user(SetUsers& users, uint32_t removed) {
  for (Atomic<uint32_t>& entry : users.ids) {
    uint32_t user = removed;
    if (entry.load() == 0) return;
    entry.compare_exchange(user, kGone);
  }
}

// With process_lock.
void join(EpollSet& set) {
  set.sharing.joined_as = own_id();
  add_user(*set.shared, set.sharing.joined_as);
}

void make_users(EpollSet& set) {
  if (set.shared != nullptr) return;
  auto* users = static_cast<SetUsers*>(map_memory(sizeof(SetUsers), MAP_SHARED | MAP_ANONYMOUS));
  set.sharing = {};
  set.shared = users != nullptr ? users : &unknown_users;
  any_set_is_shared.store(true);
}

template <typename Visit>
bool for_each_registration(const EpollSet& set, Visit&& visit) {
  const long file = open_own(SYS_open, NumberedPath("/proc/thread-self/fdinfo/", set.descriptor, "").text(),
                             O_RDONLY | O_CLOEXEC);
  if (file < 0) return false;
  char text[2048] = {};
  long kept = 0;
  long count = 0;
  while ((count = sys(SYS_read, file, text + kept, sizeof text - kept)) > 0) {
    char* const end = text + kept + count;
    char* line = text;
    for (char* stop = nullptr; (stop = std::find(line, end, '\n')) != end; line = stop + 1)
      visit({line, stop});
    kept = end - line;
    __builtin_memmove(text, line, kept);
  }
  sys(SYS_close, file);
  return count == 0;
}

// With the set's lock. Whether every registration has a watch that agrees with it, and every socket's watch
// has one.
bool matches_kernels_list(EpollSet& set) {
  uint32_t unmatched = 0;
  set.by_data.for_each([&](const Watch& watch) {
    unmatched += watch.target != nullptr && watch.shot != Watch::Shot::kRemoved ? 1 : 0;
  });
  bool agrees = true;
  const auto match = [&](std::string_view line) {
    const auto listed = wire::parse_registration(line);
    if (!listed || Tag{listed->data}.is_ours()) return;
    const Watch* watch = set.by_data.chain_of(listed->data);
    while (watch != nullptr && (watch->data != listed->data || watch->descriptor != listed->descriptor))
      watch = watch->by_data.next;
    if (watch != nullptr && watch->target == nullptr) return;
    constexpr uint32_t kCompared = kEventBits | EPOLLET | EPOLLONESHOT;
    const bool has_fired = (listed->events & kEventBits) == 0;
    agrees = agrees && watch != nullptr &&
             (has_fired ? watch->shot != Watch::Shot::kArmed
                        : ((listed->events ^ watch->kernel_events) & kCompared) == 0);
    --unmatched;
  };
  return for_each_registration(set, match) && agrees && unmatched == 0;
}

bool is_used_elsewhere(File& file) {
  for (const Watch* watch = file.watches; watch != nullptr; watch = watch->next_of_target) {
    if (has_other_user(*watch->set) || is_used_elsewhere(*watch->set)) return true;
  }
  return false;
}

// Under process_lock, which lets `for_each_target` do without a closure.
void (*socket_visitor)(File&);

void visit_sockets(File& file) {
  if (file.kind == File::Kind::kEpoll) return for_each_target(as_set(file), true, visit_sockets);
  review_watches_locked(static_cast<Socket&>(file));
  if (socket_visitor != nullptr) socket_visitor(file);
}

bool has_met_recall;  // likewise

// Another user may have had its bytes recalled and taken their event, before the agent's notice has come, or
// even before the recall is over.
void settle_if_sealed(File& file) {
  if (file.kind == File::Kind::kEpoll) return for_each_target(as_set(file), true, settle_if_sealed);
  auto& socket = static_cast<Socket&>(file);
  if (slot_is_spent(socket)) settle(socket);
  has_met_recall |= socket.is(State::kDraining);
}

// Shuts the rings of the set's sockets, and gives `visit` those that the guest reported.
void close_rings(EpollSet& set, void (*visit)(File&)) {
  set.sharing.has_company_until = 0;
  socket_visitor = visit;
  visit_sockets(set);
}

bool may_be_watched_in(const EpollSet& set, Socket& socket) {
  const Locked watched(socket.watches_lock);
  for (const Watch* watch = socket.watches; watch != nullptr; watch = watch->next_of_target) {
    if (watch->set == &set || watch->set->watches != nullptr) return true;
  }
  return false;
}

// With no lock held.
void give_members_to_kernel(const EpollSet& set) {
  bool has_unknown_watches = false;
  {
    const Locked locked(process_lock);
    for_each_set([&](EpollSet& each) { has_unknown_watches |= has_changed_elsewhere(each); });
  }
  Patience patience;
  for (Socket& socket : sockets) {
    const bool is_due = socket.kind == File::Kind::kSocket &&
                        (socket.holders.is_idle() || socket.is(State::kDraining) || has_buffered(socket));
    File* file = is_due ? acquire(File::Kind::kSocket, socket.descriptor) : nullptr;
    if (file == nullptr) continue;
    if (file == &socket &&
        ((has_unknown_watches && socket.holders.is_idle()) || may_be_watched_in(set, socket)))
      give_to_kernel(socket, patience);
    release(*file);
  }
}

}  // namespace

void count_change(EpollSet& set) {
  set.shared->changes.fetch_add(1);
  ++set.sharing.own_changes;
}

bool has_changed_elsewhere(const EpollSet& set) {
  return set.shared == &unknown_users ||
         (set.shared != nullptr && set.shared->changes.load() != set.sharing.own_changes);
}

bool may_be_registered(const Watch& watch) {
  bool is_listed = false;
  const auto match = [&](std::string_view line) {
    const auto listed = wire::parse_registration(line);
    is_listed |= listed && listed->descriptor == watch.descriptor && listed->data == watch.data;
  };
  return !for_each_registration(*watch.set, match) || is_listed;
}

bool has_other_user(EpollSet& set) {
  if (set.shared == nullptr) return false;
  if (set.shared == &unknown_users || rough_now() < set.sharing.has_company_until) return true;
  if (set.sharing.joined_as == 0) join(set);
  for (Atomic<uint32_t>& entry : set.shared->ids) {
    uint32_t user = entry.load();
    if (user == 0) break;
    if (user == kGone || user == set.sharing.joined_as) continue;
    uint32_t reviewed = review_user(user);
    if (reviewed == kHeirs && is_only_reference(set.descriptor)) reviewed = kGone;
    if (reviewed != user) entry.compare_exchange(user, reviewed);
    if (reviewed != kGone) {
      set.sharing.has_company_until = rough_now() + kBetweenSearches;
      return true;
    }
  }
  return false;
}

// Until this process has joined, its watches are about rings that are its parent's.
void use_shared_set(EpollSet& set) {
  if (set.sharing.joined_as != 0 && set.sharing.joins_seen == set.shared->joins.load()) return;
  bool needs_kernel = false;
  {
    const Locked locked(process_lock);
    if (set.shared == nullptr) return;
    if (set.sharing.joined_as == 0) join(set);
    set.sharing.joins_seen = set.shared->joins.load();
    set.sharing.has_company_until = 0;
    if (set.guests_watches > 0) for_each_target(set, true, settle_if_sealed);
    if (set.guests_watches > 0 && has_other_user(set)) close_rings(set, nullptr);
    choose_path(set);
    listen_for_seals();
    needs_kernel = std::exchange(set.sharing.has_idle_members, false) || has_other_user(set);
    needs_kernel |= std::exchange(has_met_recall, false);
  }
  if (needs_kernel) give_members_to_kernel(set);
  handle_agent_notices();  // which gives the old watches to the kernel, even if the other user has gone
}

void check_registrations(Socket& socket) {
  if (!any_set_is_shared.load() || !socket.holders.was_ever_shared()) return;
  for_each_set([&](EpollSet& set) {
    if (set.descriptor < 0) return;
    if (const Locked locked(set.lock); !has_changed_elsewhere(set)) return;
    if (!set.sharing.differs && has_other_user(set)) {
      socket.offering.not_before = rough_now() + 10 * kBetweenSearches;
      return end_rings(socket);
    }
    const Locked locked(set.lock);
    const uint64_t changes = set.shared->changes.load();
    set.sharing.differs = set.sharing.differs || !matches_kernels_list(set);
    if (!set.sharing.differs) set.sharing.own_changes = changes;
  });
  for_each_set([&](EpollSet& set) {
    if (set.shared != nullptr && set.sharing.differs) bar_from_rings(socket, wire::Reason::kShared);
  });
}

void serve_other_users(EpollSet& set, Socket& socket) {
  if (!has_buffered(socket)) return;
  bool is_unheard = false;
  {
    const Locked locked(process_lock);
    const Locked watched(socket.watches_lock);
    is_unheard = has_other_user(set) || is_used_elsewhere(socket);
  }
  if (is_unheard) give_to_kernel(socket);
}

void review_guests_watches(EpollSet& set) {
  close_rings(set, nullptr);
}

void stop_sharing(EpollSet& set) {
  SetUsers* users = std::exchange(set.shared, nullptr);
  if (users == nullptr || users == &unknown_users) return;
  if (set.sharing.joined_as != 0) remove_user(*users, set.sharing.joined_as);
  sys(SYS_munmap, users, sizeof *users);
}

// A parent that never uses the set again leaves it to its child, as one that starts a daemon does.
void sets_before_fork() {
  for_each_set([](EpollSet& set) {
    if (set.descriptor < 0) return;
    expose(set);
    make_users(set);
    const bool is_in_use = set.is_mixed || *channel::single_threaded == 0;
    if (is_in_use && set.sharing.joined_as == 0) join(set);
    choose_path(set);
  });
  // The child must not inherit a list half changed. Nested sets lock in an order of their own, hence the
  // retry.
  for (uint32_t locked = 0; EpollSet* set = epoll_sets.at(locked);) {
    if (set->lock.try_lock()) {
      ++locked;
      continue;
    }
    while (locked > 0) epoll_sets.at(--locked)->lock.unlock();
    sys(SYS_sched_yield);
  }
}

void sets_after_fork_in_parent() {
  for (EpollSet& set : epoll_sets) set.lock.unlock();
}

void sets_after_fork_in_child() {
  forget_watches_holder();
  forget_number_takers();
  if (bars_on_nesting != 0) bars_on_nesting = 0;
  front::this_thread().waits.held.count = 0;
  live_mappings.for_each([](Mapping& mapping) { mapping.forget_ringers(); });
  forget_long_sleepers();
  forget_poll_memory_holder();
  BellSet::close_all(true);
  close_ear();
  for (EpollSet& set : epoll_sets) {
    set.lock.forget_holder();
    set.watches_lock.forget_holder();
    if (set.kind != File::Kind::kEpoll) continue;
    set.users.store(set.descriptor_count > 0 ? 1 : 0);
    set.sleepers = set.sleepers_inside = set.sleepers_beside = 0;
    set.sharing.joined_as = 0;
    set.sharing.has_idle_members = true;
    stop_listening(set, false);
    if (set.descriptor >= 0) choose_path(set);
  }
}

// A child inherits the watches that keep the socket's ring shut, but not the threads.
void forget_polling_threads(Socket& socket) {
  uint32_t count = 0;
  for (const Watch* watch = socket.watches; watch != nullptr; watch = watch->next_of_target)
    count += watch->keeps_ring_shut ? 1 : 0;
  if (socket.kernel_waiters.load() != count) socket.kernel_waiters.store(count);
}

void lend_set(EpollSet& set, void (*visit)(File&)) {
  expose(set);
  lend_set_in_vfork_child(set);
  close_rings(set, visit);
}

void give_up_set(EpollSet& set, void (*visit)(File&)) {
  expose(set);
  if (set.shared != nullptr) set.shared->changes.fetch_add(SetUsers::kUnseenChange);
  for_each_target(set, false, visit);
}

void lend_set_in_vfork_child(EpollSet& set) {
  // The next program may wait before the parent has run again, and exposed the set.
  set.lock.lock(vfork_tag());
  end_all_lag(set);
  if (set.has_process_bell && set.bells_apart < 0) take_bells_out_of_programs_set(set);
  set.lock.unlock();
  make_users(set);
  set.shared->changes.fetch_add(SetUsers::kUnseenChange);
  add_user(*set.shared, own_id() | SetUsers::kByExec);
  remove_user(*set.shared, own_id());
}

void leave_sets_in_vfork_child() {
  if (!any_set_is_shared.load()) return;
  const Locked locked(process_lock);
  for_each_set([](EpollSet& set) {
    if (set.shared != nullptr) remove_user(*set.shared, own_id() | SetUsers::kByExec);
  });
}

void sets_after_vfork(void (*visit)(File&)) {
  if (!any_set_is_shared.load()) return;
  for_each_set([visit](EpollSet& set) {
    if (set.shared == nullptr || set.descriptor < 0 || set.sharing.joins_seen == set.shared->joins.load())
      return;
    expose(set);
    set.sharing.has_company_until = 0;
    if (has_other_user(set)) close_rings(set, visit);
    set.sharing.joins_seen = set.shared->joins.load();
    choose_path(set);
  });
}

}  // namespace nearwire::guest
