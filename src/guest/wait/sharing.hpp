// Epoll sets that another process may hold too.
//
// The kernel's set is right for any process, as long as no byte waits in a ring. So rings run in a set only
// while one process uses it. A process becomes a user at its first call on the set after a fork. A child that
// only holds the set, or closes it, changes nothing. A program that gets the set through exec may use it
// unseen, so it counts as a user until it is seen alive, and neither it nor a descendant has an epoll
// descriptor. If it ends first, its children may have the set, and no ring runs there until the kernel's hook
// shows that nobody else has it.
//
// A new user has the agent seal the rings that another process has in the set. It reports their unread bytes
// itself, until that process has read them or handed them back.
//
// One process's watches know nothing of another's epoll_ctl. So a new user that has missed any hands back the
// saved bytes that it shares. And once the other users have gone, the watches are compared with the kernel's
// list. If they differ, no socket that another process has ever held takes a ring again.
#pragma once

#include <sys/epoll.h>

#include <span>

#include "guest/socket/rebuilding.hpp"
#include "guest/wait/epoll.hpp"

namespace nearwire::guest {

// What this folder needs of the one above it, which fills it in when the guest starts. With no lock held.
struct SetHelp {
  // Ends the socket's rings, and puts its unread bytes in the kernel's queue. A failure resets the
  // connection.
  void (*hand_back)(Socket& socket, HandBackPatience& patience);
  // The same if each relative that holds it has a watch, so that a failure need not cost the connection.
  void (*hand_back_watched)(Socket& socket, HandBackPatience& patience);
  // Seals the rings that the process `holder` has in the set, without its help. Returns a file with an
  // epoll_event for each registration whose ring has bytes unread, or -1.
  int (*end_holders_rings)(int set, uint32_t holder);
};
[[gnu::visibility("hidden")]] inline SetHelp set_help;

// With no lock held.

// Fills `unread` with the registrations whose bytes lie in the rings of the set's last user, and returns how
// many.
size_t find_others_unread(EpollSet& set, std::span<epoll_event> unread);
bool is_in_set_that_survives_exec(Socket& socket);

// These need process_lock.

// For a socket that has just taken a slot, before its ring is armed. Takes it off rings again if another
// process may have registered it in some set, or changed its registration.
void check_registrations(Socket& socket);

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

// In the child of a vfork, in place of `lend_set`. It makes no descriptor. The parent then calls the second.
void lend_set_in_vfork_child(EpollSet& set);
void sets_after_vfork(void (*visit)(File& socket));
// In such a child that exits, and so has left the sets to nobody. With no lock held.
void leave_sets_in_vfork_child();

}  // namespace nearwire::guest
