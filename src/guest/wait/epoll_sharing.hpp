// Epoll sets that another process may hold too.
//
// While two processes hold a socket it is on TCP, and the kernel's set speaks for it to both. What is left is
// that one holder's watches know nothing of the other's epoll_ctl, and that one's rings wake no other.
#pragma once

#include "guest/wait/epoll.hpp"

namespace nearwire::guest {

// In memory that the holders share over fork.
struct SetSharing {
  Atomic<uint64_t> changes;     // by any holder
  Atomic<uint32_t> waiters[4];  // the ids of processes that may wait on the set
};

// With the set's lock.

inline bool others_may_have_changed(const EpollSet& set) {
  return set.sharing != nullptr && set.sharing->changes.load() != set.own_changes;
}

inline void count_change(EpollSet& set) {
  if (set.sharing == nullptr) return;
  set.sharing->changes.fetch_add(1);
  ++set.own_changes;
}

void join_waiters(EpollSet& set);

// With no lock held. Before the program changes the socket's registration in a shared set.
void prepare_shared_change(EpollSet& set, Socket& socket);

// The set reaches code that counts no changes. It needs no lock, so it works in the child of a vfork.
void expect_unseen_changes(EpollSet& set);

// The rest need process_lock.

// Leaves the kernel's set as the program believes it to be.
void share_epoll_set(EpollSet& set);
// The set is about to reach a program that may wait on it unseen: this process's next, or with `by_spawn` a
// child's. It works in the child of a vfork, whose parent then calls `serve_other_waiters`.
void lend_to_program(EpollSet& set, bool by_spawn);
// Takes the sockets of every set that another process may wait on off their rings.
void serve_other_waiters();
// A child often closes the sockets of a set that it goes on to take through exec.
void before_child_closes(Socket& socket);
void stop_sharing(EpollSet& set);
// Whether another process waits on one of the socket's sets, and would not hear of ring bytes.
bool is_awaited_elsewhere(File& file);
bool an_epoll_set_has_changed_elsewhere();
// The socket had another holder, and has just taken a slot.
void doubt_registrations(Socket& socket);
// Keeps on TCP each doubted socket whose watches differ from the kernel's registrations.
void check_registrations();

}  // namespace nearwire::guest
