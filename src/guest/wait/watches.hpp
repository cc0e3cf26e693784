// How a watch begins and ends, and passes between the kernel and the guest. These are the steps that
// epoll_ctl needs. The rest of watches.cpp is declared in epoll_set.hpp and epoll.hpp.
#pragma once

#include "guest/wait/epoll_set.hpp"

namespace nearwire::guest {

inline Socket* socket_of(const Watch& watch) {
  return watch.target != nullptr && watch.target->kind == File::Kind::kSocket
             ? static_cast<Socket*>(watch.target)
             : nullptr;
}

// What a watch needs of its set, so that the set hears its socket's ring.
inline bool is_ready_for(const EpollSet& set, const Socket& socket, uint32_t events) {
  return socket.slot.load() != nullptr && set.mappings.has(index_of(*socket.mapping)) &&
         ((events & EPOLLONESHOT) == 0 || set.bells_apart >= 0);
}

// ---- With the set's lock

// Null if there is no memory.
Watch* take_watch();
// Enters the watch by its data, and marks it and its twins as such.
void add_by_data(Watch& watch);
void make_guests(Watch& watch, bool is_guests);
// Also with the target's watches_lock.
void free_watch(Watch& watch);
// The closing of such a file is not seen, so its watch lasts until the number is used in the set again,
// or until it is in the way as a twin.
void free_watch_without_target(EpollSet& set, int descriptor);
Watch* watch_without_target(EpollSet& set, int descriptor);
// Lists a new or changed watch of the guest's for what its target already has. True if it has anything.
bool catch_up(Watch& watch);
// Gives the watch to the guest or to the kernel, as its socket now requires. `may_hear` is false if its ring
// must stay shut in any case. Returns whether the watch has news.
bool choose_reporter(Watch& watch, Socket& socket, bool may_hear);

// ---- With no set's lock

void tell_outer_sets(EpollSet& set);
// With process_lock. Readies the set for a watch on the socket. False if it could not hear the socket's ring.
bool prepare_set(EpollSet& set, Socket& socket, uint32_t events);

}  // namespace nearwire::guest
