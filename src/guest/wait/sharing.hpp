// Epoll sets that another process may hold too.
//
// The kernel's set is right for any process, as long as no byte waits in a ring. So rings run in a set only
// while one process uses it. A process becomes a user at its first call on the set after a fork. A child that
// only holds the set, or closes it, changes nothing. A program that gets the set through exec may use it
// unseen, so it counts as a user until it is seen alive, and neither it nor a descendant has an epoll
// descriptor. If it ends first, its children may have the set, and no ring runs there until the kernel's hook
// shows that nobody else has it.
//
// A new user has the rings ended of each socket in the set that it holds. The agent recalls any other's bytes
// once they have stood still.
//
// One process's watches know nothing of another's epoll_ctl. So once the other users have gone, the watches
// are compared with the kernel's list. If they differ, no socket that another process has ever held takes a
// ring again.
#pragma once

#include "guest/wait/epoll.hpp"

namespace nearwire::guest {

// These need process_lock.

// For a socket that has just taken a slot, before its ring is armed. Takes it off rings again if another
// process may have registered it in some set, or changed its registration.
void check_registrations(Socket& socket);

// The sets stay locked from the first of these until one of the others.
void sets_before_fork();
void sets_after_fork_in_parent();
void sets_after_fork_in_child();
// For each socket, before the child uses any.
void forget_polling_threads(Socket& socket);

// The set is about to reach a program that the guest will not see using it, by exec or as a passed
// descriptor. `visit` is called for each socket in it, or in a set within it, whose bytes the kernel must
// have.
void lend_set(EpollSet& set, void (*visit)(File& socket));
// The guest is about to forget the set. `visit` is called for each socket and set in it.
void give_up_set(EpollSet& set, void (*visit)(File& member));

// In the child of a vfork, in place of `lend_set`. It makes no descriptor. The parent then calls the second.
void lend_set_in_vfork_child(EpollSet& set);
void sets_after_vfork(void (*visit)(File& socket));
// In such a child that exits, and so has left the sets to nobody. With no lock held.
void leave_sets_in_vfork_child();

}  // namespace nearwire::guest
