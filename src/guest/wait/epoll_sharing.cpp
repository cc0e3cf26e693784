#include "guest/wait/epoll_sharing.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <string_view>

#include "guest/link/session.hpp"
#include "guest/process/files.hpp"
#include "guest/process/hand_back.hpp"
#include "guest/socket/attachment.hpp"
#include "guest/socket/offers.hpp"
#include "guest/sys/proc.hpp"
#include "guest/wait/epoll_bells.hpp"
#include "guest/wait/epoll_lag.hpp"

namespace nearwire::guest {
namespace {

// For a set that could get no memory of its own. It always looks changed.
SetSharing unshared_stand_in;

// Among the waiters, with a process's id: some child of that process.
constexpr uint32_t kChildOf = 1U << 31;
// For that child to come into being.
constexpr int64_t kSpawnTime = 20 * kMillisecond;

uint32_t own_id() {
  return static_cast<uint32_t>(sys(SYS_getpid));
}

bool may_still_wait(const EpollSet& set, uint32_t waiter) {
  if (waiter != (own_id() | kChildOf)) return is_alive(waiter & ~kChildOf);
  return rough_now() < set.spawned_at + kSpawnTime || has_children();
}

// If the list is full of the living, every holder already sees another in it.
void add_waiter(EpollSet& set, uint32_t added) {
  for (const Atomic<uint32_t>& entry : set.sharing->waiters) {
    if (entry.load() == added) return;
  }
  for (Atomic<uint32_t>& entry : set.sharing->waiters) {
    uint32_t waiter = entry.load();
    if ((waiter == 0 || !may_still_wait(set, waiter)) && entry.compare_exchange(waiter, added)) return;
  }
}

bool has_other_waiter(const EpollSet& set) {
  if (set.sharing == nullptr) return false;
  for (Atomic<uint32_t>& entry : set.sharing->waiters) {
    uint32_t waiter = entry.load();
    if (waiter == 0 || waiter == set.joined_as) continue;
    if (may_still_wait(set, waiter)) return true;
    entry.compare_exchange(waiter, 0);
  }
  return false;
}

void give_bytes_to_kernel(File& file) {
  if (file.kind == File::Kind::kEpoll) {
    return for_each_watch_in(static_cast<EpollSet&>(file), [](Watch& watch) {
      if (!watch.removed) give_bytes_to_kernel(*watch.target);
    });
  }
  if (file.descriptor < 0) return;
  detach(static_cast<Socket&>(file));
  hand_back(static_cast<Socket&>(file), file.descriptor);
}

// Each registration that the kernel lists is added to its socket's balance, and each watch is taken away.
class Doubts {
 public:
  void add(Socket& socket) {
    if (count_ == kCapacity) return pin_to_kernel(socket, wire::Reason::kShared);
    inodes_[sockets.index_of(socket)] = inode_of(socket);
    entries_[count_++] = {inodes_[sockets.index_of(socket)], 0, &socket};
  }

  void settle() {
    if (count_ == 0) return;
    std::sort(entries_, entries_ + count_, [](const Entry& a, const Entry& b) { return a.inode < b.inode; });
    bool listed = true;
    for (EpollSet& set : epoll_sets) {
      const Locked locked(set.lock);
      if (set.descriptor >= 0 && others_may_have_changed(set)) listed = listed && weigh(set);
    }
    for (; count_ > 0; --count_) {
      const Entry& entry = entries_[count_ - 1];
      if (!listed || entry.balance != 0) pin_to_kernel(*entry.socket, wire::Reason::kShared);
    }
  }

 private:
  static constexpr uint32_t kCapacity = wire::Mailbox::kSockets;

  struct Entry {
    uint64_t inode;
    uint64_t balance;
    Socket* socket;
  };

  static uint64_t weight(const EpollSet& set, uint64_t descriptor, uint64_t events, uint64_t data) {
    uint64_t sum = epoll_sets.index_of(set) + 1;
    for (const uint64_t part : {descriptor, events & (kEventBits | EPOLLET | EPOLLONESHOT), data})
      sum = (sum ^ sum >> 29 ^ part) * kGoldenRatio + 1;
    return sum;
  }

  Entry* find(uint64_t inode) {
    Entry* entry = std::lower_bound(entries_, entries_ + count_, inode,
                                    [](const Entry& each, uint64_t wanted) { return each.inode < wanted; });
    return entry != entries_ + count_ && entry->inode == inode ? entry : nullptr;
  }

  static uint64_t inode_of(const Socket& socket) {
    struct stat file {};
    sys(SYS_fstat, socket.descriptor, &file);
    return file.st_ino;
  }

  Entry* entry_of(File* target) {
    if (target->kind != File::Kind::kSocket) return nullptr;
    Entry* entry = find(inodes_[sockets.index_of(static_cast<Socket&>(*target))]);
    return entry != nullptr && entry->socket == target ? entry : nullptr;
  }

  // tfd: %8d events: %8x data: %16llx  pos:%lli ino:%lx sdev:%x
  void add_line(const EpollSet& set, std::string_view line) {
    uint64_t fields[5] = {};
    if (line.empty() || line.front() != 't') return;
    const char* const end = line.data() + line.size();
    const char* next = line.data();
    for (uint64_t& field : fields) {
      next = std::find_if(std::find(next, end, ':'), end, [](char c) { return c != ':' && c != ' '; });
      next = std::from_chars(next, end, field, &field == fields ? 10 : 16).ptr;
    }
    if (Entry* entry = find(fields[4])) entry->balance += weight(set, fields[0], fields[1], fields[2]);
  }

  // With the set's lock.
  bool weigh(EpollSet& set) {
    for_each_watch_in(set, [&](const Watch& watch) {
      Entry* entry = entry_of(watch.target);
      if (entry == nullptr || watch.removed) return;
      entry->balance -=
          weight(set, watch.descriptor, watch.kernel_events | (watch.events & ~kEventBits), watch.data);
    });
    return for_each_line(NumberedPath("/proc/thread-self/fdinfo/", set.descriptor, "").text(),
                         [&](std::string_view line) { add_line(set, line); });
  }

  template <typename Visit>
  static bool for_each_line(const char* path, Visit&& visit) {
    const long file = sys(SYS_open, path, O_RDONLY | O_CLOEXEC);
    if (file < 0) return false;
    char text[4096] = {};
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

  Entry entries_[kCapacity] = {};
  uint64_t inodes_[kCapacity] = {};  // by socket
  uint32_t count_ = 0;
};

constinit Doubts doubts;

}  // namespace

void join_waiters(EpollSet& set) {
  set.joined_as = own_id();
  add_waiter(set, set.joined_as);
}

// Another holder has no watch for the change, so the kernel must have the bytes.
void prepare_shared_change(EpollSet& set, Socket& socket) {
  const bool has_shared_residue = socket.residue.load() != nullptr && may_be_shared(socket);
  if (!has_shared_residue && !has_other_waiter(set)) return;
  const Locked locked(process_lock);
  give_bytes_to_kernel(socket);
}

void expect_unseen_changes(EpollSet& set) {
  if (set.sharing != nullptr) set.sharing->changes.fetch_add(1);
}

void share_epoll_set(EpollSet& set) {
  {
    const Locked locked(set.lock);
    if (set.sharing == nullptr) {
      set.sharing = static_cast<SetSharing*>(map_memory(sizeof(SetSharing), MAP_SHARED | MAP_ANONYMOUS));
      if (set.sharing == nullptr) (set.sharing = &unshared_stand_in)->changes.fetch_add(1);
    }
    forbid_lag(set);
    // A muted watch is always queued.
    for (Watch* watch = set.first_ready; watch != nullptr; watch = watch->next_ready) align_kernel(*watch);
    if (set.has_one_shots) for_each_watch_in(set, align_kernel);
  }
  if (set.watch_count > 0 || !set.mappings.empty()) {
    move_bells_apart_if_due(set);
  } else {
    take_bells_out_of_programs_set(set);
  }
}

void lend_to_program(EpollSet& set, bool by_spawn) {
  if (in_vfork_child(front::this_thread())) {
    if (set.sharing != nullptr) add_waiter(set, own_id());
    return expect_unseen_changes(set);
  }
  share_epoll_set(set);
  expect_unseen_changes(set);
  {
    const Locked locked(set.lock);
    if (by_spawn) set.spawned_at = rough_now();
    by_spawn ? add_waiter(set, own_id() | kChildOf) : join_waiters(set);
  }
  give_bytes_to_kernel(set);
}

void serve_other_waiters() {
  for (EpollSet& set : epoll_sets) {
    if (has_other_waiter(set)) give_bytes_to_kernel(set);
  }
}

void before_child_closes(Socket& socket) {
  if (socket.watches == nullptr || !may_be_shared(socket)) return;
  bool may_be_lent = false;
  {
    const Locked watched(socket.watches_lock);
    for (const Watch* watch = socket.watches; watch != nullptr; watch = watch->next_of_target) {
      EpollSet& set = *watch->set;
      const Locked locked(set.lock);
      if (!set.is_parents || set.sharing == nullptr || sys(SYS_fcntl, set.descriptor, F_GETFD) != 0) continue;
      may_be_lent = true;
      if (set.joined_as == 0) join_waiters(set);
    }
  }
  if (may_be_lent) give_bytes_to_kernel(socket);
}

void stop_sharing(EpollSet& set) {
  const Locked locked(set.lock);
  for (size_t index = 0; set.joined_as != 0 && index < std::size(set.sharing->waiters); ++index) {
    uint32_t own = set.joined_as;
    set.sharing->waiters[index].compare_exchange(own, 0);
  }
  set.is_parents = false;
  if (set.sharing != nullptr && set.sharing != &unshared_stand_in)
    sys(SYS_munmap, set.sharing, sizeof(SetSharing));
  set.sharing = nullptr;
  set.own_changes = set.joined_as = 0;
}

bool is_awaited_elsewhere(File& file) {
  const Locked locked(file.watches_lock);
  for (const Watch* watch = file.watches; watch != nullptr; watch = watch->next_of_target) {
    if (has_other_waiter(*watch->set) || is_awaited_elsewhere(*watch->set)) return true;
  }
  return false;
}

bool an_epoll_set_has_changed_elsewhere() {
  return std::any_of(epoll_sets.begin(), epoll_sets.end(), [](EpollSet& set) {
    const Locked locked(set.lock);
    return others_may_have_changed(set);
  });
}

void doubt_registrations(Socket& socket) {
  if (an_epoll_set_has_changed_elsewhere()) doubts.add(socket);
}

void check_registrations() {
  doubts.settle();
}

}  // namespace nearwire::guest
