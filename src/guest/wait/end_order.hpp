// The place of an end of file among the events of one wait. The kernel reports it with no time, and so it is
// found after any ring bytes. But the peer has stamped its slot (socket/arrival.hpp).
//
// Both need the set's lock.
#pragma once

#include "guest/wait/epoll_set.hpp"

namespace nearwire::guest {

bool has_stamped_end(EpollSet& set, uint64_t data);
// Moves each such event ahead of those whose news came later.
[[gnu::cold]] void put_ends_in_order(EpollSet& set, std::span<epoll_event> events);

}  // namespace nearwire::guest
