// A process's start, its children and its exec: the moments at which sockets change hands.
#include <fcntl.h>

#include "guest/link/session.hpp"
#include "guest/link/spin.hpp"
#include "guest/process/files.hpp"
#include "guest/process/hand_back.hpp"
#include "guest/process/notices.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/offers.hpp"
#include "guest/wait/epoll.hpp"
#include "guest/wait/sharing.hpp"

namespace nearwire::guest {
namespace {

using wire::Reason;

// Inherited sockets above this stay on TCP.
constexpr int kMostInherited = 256;

// A bit for each number that has ever been in a spawn's file actions, which may be kept and used again.
Atomic<uint64_t> expected_in_spawn[kMaxDescriptors / 64];

bool equal(const char* left, const char* right) {
  for (; *left == *right; ++left, ++right) {
    if (*left == 0) return true;
  }
  return false;
}

void adopt_inherited() {
  constexpr int kBatch = 16;  // poll refuses more than the descriptor limit
  for (int base = 0; base < kMostInherited; base += kBatch) {
    pollfd entries[kBatch];
    for (int index = 0; index < kBatch; ++index) entries[index] = {base + index, 0, 0};
    if (sys(SYS_poll, entries, kBatch, 0) < 0) return;
    for (const pollfd& entry : entries) {
      if (entry.revents != POLLNVAL && entry.fd > 2) adopt(entry.fd);
    }
  }
}

bool is_active() {
  return signals_taken_over() && process_barrier() != Reason::kSeccomp;
}

bool survives_exec(int descriptor) {
  return sys(SYS_fcntl, descriptor, F_GETFD) == 0;
}

// By the kernel's word, since the child of a vfork has moved descriptors about unseen.
void hand_back_survivors(Socket& socket) {
  for (int descriptor = 0; descriptor < descriptor_limit(); ++descriptor) {
    uint64_t cookie = 0;
    if (survives_exec(descriptor) && get_option(descriptor, SOL_SOCKET, SO_COOKIE, cookie) &&
        cookie == socket.offering.cookie) {
      return hand_back(socket, descriptor);
    }
  }
}

bool reaches_spawned_child(int descriptor) {
  return survives_exec(descriptor) || (expected_in_spawn[descriptor / 64].load() >> descriptor % 64 & 1) != 0;
}

void give_bytes_to_kernel(File& file) {
  if (file.descriptor < 0) return;
  end_rings(static_cast<Socket&>(file));
  hand_back(static_cast<Socket&>(file), file.descriptor);
}

void hand_back_for_set(Socket& socket, bool for_good) {
  const Locked locked(process_lock);
  for_good ? pin_to_kernel(socket, Reason::kShared) : give_bytes_to_kernel(socket);
}

// The next program may go on using them.
void leave_epoll_sets_to_next_program(bool by_spawn) {
  for (int descriptor = 0; descriptor < descriptor_limit(); ++descriptor) {
    if (!is_a(File::Kind::kEpoll, descriptor) || !reaches_spawned_child(descriptor)) continue;
    EpollSet& set = as_set(*file_at(descriptor));
    if (in_vfork_child(front::this_thread())) {
      lend_set_in_vfork_child(set);
    } else {
      by_spawn ? give_up_set(set,
                             [](File& file) {
                               if (file.kind == File::Kind::kSocket) give_bytes_to_kernel(file);
                             })
               : lend_set(set, give_bytes_to_kernel);
    }
  }
}

// These two write only what differs, so that a fork dirties few pages.
template <typename T>
void reset(Atomic<T>& value, T wanted) {
  if (value.load() != wanted) value.store(wanted);
}

void forget_other_threads(File& file) {
  file.watches_lock.forget_holder();
  if (file.kind == File::Kind::kFree) return;
  reset(file.users, file.descriptor_count > 0 ? 1U : 0U);
  if (file.descriptor_count == 0) close_private(file.descriptor);
}

void forget_parent() {
  forget_signal_lock_holder();
  forget_news();
  for (Socket& socket : sockets) {
    forget_other_threads(socket);
    inherit(socket);
  }
  sets_after_fork_in_child();
  forget_session();
}

}  // namespace

void start(char** environment) {
  notice_handler = act_on_notices;
  for (char** entry = environment; entry != nullptr && *entry != nullptr; ++entry) {
    if (equal(*entry, "NEARWIRE_EAGER=1")) eager = true;
    if (equal(*entry, "NEARWIRE_SPIN=0")) spinning_is_allowed = false;
  }
  start_clock();
  hand_backs = {hand_back_for_set, [](int /*set*/, uint32_t /*holder*/) {}};
  const Inside inside;
  adopt_inherited();
}

void before_child(Child child) {
  Thread& thread = front::this_thread();
  if (in_vfork_child(thread)) return;
  before_mask_is_inherited();
  thread.starting_child = is_active();
  if (child == Child::kVfork && process_barrier() != Reason::kSeccomp)
    thread.vfork_parent = static_cast<int>(sys(SYS_getpid));
  if (!thread.starting_child) return;
  enter(thread);
  process_lock.lock();
  child_is_starting();
  if (child == Child::kSpawn) {
    leave_epoll_sets_to_next_program(true);
  } else {
    live_mappings.for_each(end_all_rings);
    deliver_news();
  }
  for (Socket& socket : sockets) socket.holders.let_outside(socket.descriptor);
  if (child == Child::kFork) {
    for (Socket& socket : sockets) {
      if (socket.slot.load() != nullptr) socket.mapping->was_inherited = true;
      socket.error.share_with_child();
    }
    retire_mappings_with_onlookers();
    return sets_before_fork();
  }
  for (int descriptor = 0; child == Child::kSpawn && descriptor < descriptor_limit(); ++descriptor) {
    Socket* socket = socket_at(descriptor);
    if (socket == nullptr || (socket->slot.load() == nullptr && !knows_more_than_kernel(*socket))) continue;
    if (!reaches_spawned_child(descriptor)) continue;
    share_socket(*socket, descriptor);
  }
  process_lock.unlock();
  leave(thread);
}

void after_child_in_parent(Child child) {
  Thread& thread = front::this_thread();
  if (in_vfork_child(thread)) return;
  thread.vfork_parent = 0;
  release_killed_childs_locks();
  if (!thread.starting_child) return;
  thread.starting_child = false;
  if (child == Child::kFork) {
    sets_after_fork_in_parent();
  } else {
    enter(thread);
    process_lock.lock();
  }
  if (child == Child::kVfork) sets_after_vfork(give_bytes_to_kernel);
  child_has_started();
  process_lock.unlock();
  leave(thread);
}

void after_fork_in_child() {
  Thread& thread = front::this_thread();
  process_lock.forget_holder();
  forget_signal_lock_holder();
  if (!thread.starting_child) return;
  thread.starting_child = false;
  forget_parent();
  forget_starting_children();
  leave(thread);
}

void expect_in_spawn(int descriptor) {
  if (descriptor < 0 || descriptor >= kMaxDescriptors) return;
  expected_in_spawn[descriptor / 64].fetch_or(uint64_t{1} << descriptor % 64);
}

void before_exec() {
  before_mask_is_inherited();
  if (!is_active()) return;
  const Inside inside;
  const Locked locked(process_lock);
  leave_epoll_sets_to_next_program(false);
  if (!in_vfork_child(front::this_thread())) {
    child_is_starting();
    live_mappings.for_each(end_all_rings);
    deliver_news();
  }
  for (Socket& socket : sockets) {
    if (knows_more_than_kernel(socket)) hand_back_survivors(socket);
  }
}

void after_failed_exec() {
  if (!is_active() || in_vfork_child(front::this_thread())) return;
  const Inside inside;
  const Locked locked(process_lock);
  child_has_started();
}

void keep_on_tcp(int descriptor, Reason reason) {
  if (socket_at(descriptor) == nullptr || in_vfork_child(front::this_thread())) return;
  const Inside inside;
  const Locked locked(process_lock);
  if (Socket* socket = socket_at(descriptor)) pin_to_kernel(*socket, reason);
}

void give_away(int descriptor, Reason reason) {
  if (socket_at(descriptor) == nullptr || in_vfork_child(front::this_thread())) return;
  keep_on_tcp(descriptor, reason);
  const Inside inside;
  forget_descriptor(descriptor);
}

void keep_process_on_tcp(Reason reason) {
  if (process_barrier() == Reason::kSeccomp || process_barrier() == reason) return;
  if (in_vfork_child(front::this_thread())) return before_exec();  // which may not be able to, afterwards
  const Inside inside;
  {
    const Locked locked(process_lock);
    set_process_barrier(reason);
    for (Socket& socket : sockets) {
      if (socket.kind == File::Kind::kSocket && socket.descriptor >= 0) pin_to_kernel(socket, reason);
    }
  }
  for (int descriptor = 0; descriptor < descriptor_limit(); ++descriptor) {
    if (is_a(File::Kind::kEpoll, descriptor)) prepare_to_pass(descriptor);
  }
  if (reason != Reason::kSeccomp) return;
  before_mask_is_inherited();
  // A filter may kill the process for any system call that the program would not have made itself.
  for (int descriptor = 0; descriptor < descriptor_limit(); ++descriptor) forget_descriptor(descriptor);
  const Locked locked(process_lock);
  give_up_descriptors(-1);
}

}  // namespace nearwire::guest
