// Short forms of the epoll calls.
#pragma once

#include <sys/epoll.h>

#include "harness/suite.hpp"

namespace nearwire::differential {

inline int control(int epoll, int operation, int socket, uint32_t events) {
  epoll_event event{events, {.u64 = uint64_t{0xfeed} << 32 | socket}};
  return epoll_ctl(epoll, operation, socket, &event);
}

inline int watching(int socket, uint32_t events) {
  const int epoll = must(epoll_create1(0), "epoll_create1");
  must(control(epoll, EPOLL_CTL_ADD, socket, events), "epoll_ctl");
  return epoll;
}

// A migration's freeze interrupts epoll_wait on plain TCP too.
inline int wait_for(int epoll, epoll_event* events, int room, int timeout_ms) {
  return static_cast<int>(TEMP_FAILURE_RETRY(epoll_wait(epoll, events, room, timeout_ms)));
}

// The events of a set that has at most one ready member, or 0.
inline long events(int epoll, int timeout_ms = 0) {
  epoll_event found[4]{};
  const int count = wait_for(epoll, found, std::size(found), timeout_ms);
  EXPECT_LE(count, 1);
  if (count == 1) EXPECT_EQ(found[0].data.u64 >> 32, 0xfeedU);
  return count == 1 ? found[0].events : count;
}

// Putting unread bytes back in the kernel's socket, or resetting it, wakes its edge-triggered watches. This
// takes that spurious edge if there is one, and checks that it is the only one and has the socket's true
// mask.
inline void allow_spurious_edge(int epoll, uint32_t true_mask) {
  epoll_event found[4]{};
  const int count = wait_for(epoll, found, std::size(found), 0);
  EXPECT_LE(count, 1);
  if (count == 1) EXPECT_EQ(uint32_t{found[0].events}, true_mask);
  EXPECT_EQ(wait_for(epoll, found, std::size(found), 0), 0);
}

}  // namespace nearwire::differential
