// Changes to a registration that the kernel need not hear of yet.
//
// Many event loops switch a socket between EPOLLIN, EPOLLOUT and no registration several times a request.
// While both its rings run, the kernel has nothing to say about it but that it is writable. So the kernel's
// registration lags: it stays at what the program last read with, and only the watch changes. The kernel is
// told when it reports the socket, when the descriptor closes, and before anyone but the set's one thread can
// look at the set.
#pragma once

#include "guest/link/session.hpp"
#include "guest/wait/epoll.hpp"

namespace nearwire::guest {

// With the set's lock.

// Also with the target's watches_lock. True if the change is made, and needs no system call.
bool change_with_lag(Watch& watch, int operation, const epoll_event& wanted);
// Tells the kernel, if the watch lags. A removed watch then only waits to be freed.
void end_lag(Watch& watch);
// For every watch, and for as long as the set lives.
void forbid_lag(EpollSet& set);

// With no lock held, or process_lock alone.

// Before one of the file's descriptors is closed.
void end_lag(File& file);
void lock_and_forbid_lag(EpollSet& set);

// At the start of each call on the set.
inline void note_caller(EpollSet& set) {
  const uint32_t caller = thread_number();
  uint32_t owner = set.owner.load();
  if (owner == caller || owner == EpollSet::kNoOwner) return;
  if (owner != 0 || !set.owner.compare_exchange(owner, caller)) lock_and_forbid_lag(set);
}

}  // namespace nearwire::guest
