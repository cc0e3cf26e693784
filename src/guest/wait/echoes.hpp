// Rebuilding or resetting the kernel's socket wakes whatever watches it. Where the program has already heard
// all that there is to hear, an edge-triggered watch must not report that echo.
//
// A true edge that comes later merges with the echo in the program's set. So from the end of the change, a
// set of the guest's own, the ear, holds the same registration. It hears the true edges and nothing else.
#pragma once

#include "guest/wait/epoll.hpp"

namespace nearwire::guest {

// Spans such a change. With process_lock alone.
class Hush {
 public:
  explicit Hush(Socket& socket);

  // One of these, if the change was made.
  void after_rebuild() const;
  void after_reset() const;

 private:
  Socket& socket_;
  uint64_t before_ = 0;
};

// With the set's lock.

// For an event of the kernel's on a watch that expects an echo.
bool is_echo(Watch& watch);
// Before the watch is freed or its registration changes, which raises an edge that the ear would miss.
void forget_echo(Watch& watch);
// Also with process_lock.
void close_ear(EpollSet& set);

}  // namespace nearwire::guest
