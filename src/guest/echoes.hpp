// Rebuilding or resetting the kernel's socket wakes whatever watches it. Where the program has already heard
// all that there is to hear, an edge-triggered watch must not report that echo.
#pragma once

#include "guest/epoll.hpp"

namespace nearwire::guest {

// Spans such a change. With process_lock alone.
class Hush {
 public:
  explicit Hush(Socket& socket);

  // One of these, if the change was made.
  void after_rebuild() const { expect_echoes(before_); }
  void after_reset() const;

 private:
  void expect_echoes(uint64_t standing) const;

  Socket& socket_;
  uint64_t before_ = 0;
};

// With the set's lock, for an event of the kernel's on a watch that expects an echo.
bool is_echo(Watch& watch);

// With no lock held. Makes a call that may raise a true edge, although it changes nothing that an echo is
// known by.
long make_amid_echoes(Socket& socket, const Call& call);
// Before one that is sure to.
void forget_echoes(Socket& socket);
// After a write to the kernel's socket. Once that has been full, its next edge may be news of room.
void review_echoes(Socket& socket, bool was_cut_short);

}  // namespace nearwire::guest
