// What the turn after a long sleep on an epoll set will touch, whichever socket wakes it (sys/warming.hpp).
// The addresses are gathered before the sleep, while the pointers that lead to them are still in the cache.
#pragma once

#include "guest/wait/epoll_set.hpp"

namespace nearwire::guest {

// `block_under_mask`, for a sleep that is likely to be long.
long block_for_long(const EpollSet& set, const Call& call, Thread& thread);

}  // namespace nearwire::guest
