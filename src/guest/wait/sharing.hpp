// Epoll sets that another process may hold too.
//
// The kernel's set is right for any process, as long as no byte waits in a ring. So rings run in a set only
// while one process uses it. A process becomes a user at its first call on the set after a fork. A child that
// only holds the set, or closes it, changes nothing. A program that gets the set through exec may use it
// unseen, so it counts as a user for as long as it has any epoll descriptor.
//
// One process's watches know nothing of another's epoll_ctl. So once another has changed a set, no socket
// that another has ever held takes a ring again.
#pragma once

#include "guest/wait/epoll.hpp"

namespace nearwire::guest {

// What this folder needs of the one above it, which fills it in when the guest starts. With no lock held.
struct HandBacks {
  // Ends the socket's rings, and puts its unread bytes in the kernel's queue. With `for_good` it takes no
  // more.
  void (*of_socket)(Socket& socket, bool for_good);
  // The same for every socket that the process `holder` has in the set, without that process's help.
  void (*of_set)(int set, uint32_t holder);
};
[[gnu::visibility("hidden")]] inline HandBacks hand_backs;

// These need process_lock.

bool is_any_set_changed_elsewhere();

// The sets stay locked from the first of these until one of the others.
void sets_before_fork();
void sets_after_fork_in_parent();
void sets_after_fork_in_child();

// The set is about to reach a program that the guest will not see using it, by exec or as a passed
// descriptor. `visit` is called for each socket in it, or in a set within it, whose bytes the kernel must
// have.
void lend_set(EpollSet& set, void (*visit)(File& socket));
// The guest is about to forget the set. `visit` is called for each socket and set in it.
void give_up_set(EpollSet& set, void (*visit)(File& member));

// In the child of a vfork, in place of `lend_set`. It changes only memory. The parent then calls the second.
void lend_set_in_vfork_child(EpollSet& set);
void sets_after_vfork(void (*visit)(File& socket));

}  // namespace nearwire::guest
