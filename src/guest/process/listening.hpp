// Listening sockets.
#pragma once

#include "guest/process/reserved_numbers.hpp"
#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// Another thread can make a channel while this one sleeps.
inline bool may_have_channels() {
  return !live_mappings.empty() || *channel::single_threaded == 0;
}

// A stale `nonblocking` costs only notices, so an event loop's accept needs no other system call.
inline bool may_sleep_past_notices(const Socket* listener) {
  return listener != nullptr && listener->is(State::kListening) && !listener->in.nonblocking &&
         may_have_channels() && (*channel::single_threaded != 0 || !has_been_near_limit());
}

// Inside the guest, with no lock held.

long listen_on(Socket& socket, const Call& call);

// A thread asleep in accept reads no notices, so its process would keep sealed channels mapped for good.
// While there may be channels, this waits for the connection first.
long accept_attentively(Socket& listener, const Call& call);

// Sends the threads that sleep on copies of listeners back to their waits, if there are numbers to keep for
// them.
void give_up_acceptors_copies(long lowest_free);

// With process_lock, before a descriptor is closed. True if such a thread is accepting on it. That thread is
// woken, and the caller must let go of the lock and ask again. No accept then begins on that number until the
// caller has called the second, with no lock held.
bool dislodge_acceptors(int descriptor);
void end_dislodging();

}  // namespace nearwire::guest
