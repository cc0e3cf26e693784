// Keeps one message from waking every thread of a process.
//
// A bell wakes each set that listens to its desk, so each set has desks of its own, in its lane. But a
// program may move a socket from one thread's set to another's, as HAProxy does with idle connections, and in
// time every set listens to every desk. That costs little while the threads are busy. Once they are mostly
// woken for nothing, each set gives up the desks that it shares and does not own. Its sockets at those desks
// get their bytes by TCP, and those that stay with it claim a slot in its lane (socket/offers.cpp). That is
// tried once for each move. A socket that is in several sets, or whose lane gets no desk, is then heard
// wherever it is. The measurements are in journal/one-wake-up-for-a-message.md.
#pragma once

#include "guest/wait/epoll_set.hpp"

namespace nearwire::guest {

inline uint32_t lane_of(const EpollSet& set) {
  return 1 + set.slab.index % kSleepersLanes;
}

// It has sought its lane, and has left the slot that was out of it.
inline bool is_settled(const Socket& socket) {
  return socket.offering.has_sought_lane && !socket.offering.is_out_of_lane;
}

// With no lock held, for a set that has often been woken for nothing. For some seconds from now, every set
// keeps to its lane.
[[gnu::cold]] void keep_sets_to_lanes(const EpollSet& woken);

// With process_lock. Whether the set must not listen to this desk.
bool is_out_of_lane(const EpollSet& set, const Mapping& mapping);

}  // namespace nearwire::guest
