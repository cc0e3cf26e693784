// Where the kernel writes for a wait on a mixed set. In the program's array, the bells and other entries that
// the guest takes out would have overwritten what lies past the count.
//
// The kernel keeps an event that it cannot write. So it is asked for no more than the array can take, and
// what the array still refuses is raised again. All of this needs the set's lock.
#pragma once

#include "guest/wait/epoll_set.hpp"

namespace nearwire::guest {

class EventBuffer {
 public:
  // It is `array` itself if that can take nothing, so that the kernel gives the error.
  std::span<epoll_event> stand_in_for(std::span<epoll_event> array, const EpollSet& set, Thread& thread);

 private:
  epoll_event few_[32];
};

// Copies the kernel's events to the program's array, and returns how many it took.
uint32_t deliver_events(EpollSet& set, std::span<const epoll_event> events, epoll_event* array);

// A wait on the direct path has given the kernel the program's array. So whoever is about to make its set
// mixed first saves that array, after `sync_notes`. The wait then restores the entries that it has taken out,
// with no lock held.
[[gnu::cold]] void save_direct_arrays(const EpollSet& set);
[[gnu::cold]] void restore_direct_array(Thread& thread, epoll_event* array, size_t from, size_t to);

}  // namespace nearwire::guest
