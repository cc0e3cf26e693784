// Which watch an event of the kernel's is about. The event has only the program's data, which need not be
// unique, so where another registration may have the same data the kernel's socket is asked as well.
#pragma once

#include <span>

#include "guest/wait/epoll.hpp"

namespace nearwire::guest {

// With the set's lock.

// False if there is no memory, or so many watches have this data that finding one would be slow.
bool may_index(EpollSet& set, uint64_t data);
void index_watch(Watch& watch);
void unindex_watch(Watch& watch);
// The kernel's set has, or may have, a registration with this data and no watch.
void note_unwatched(EpollSet& set, uint64_t data);
// Before `origin_of` is asked about each.
void prefetch_origins(EpollSet& set, std::span<const epoll_event> events);
// Null if the event should reach the program as it is. One `batch` has no two events of one watch, and `rest`
// is what follows in it.
Watch* origin_of(EpollSet& set, const epoll_event& event, std::span<const epoll_event> rest, uint32_t batch);

void drop_index(EpollSet& set);

}  // namespace nearwire::guest
