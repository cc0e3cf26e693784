// When a connection is offered to the agent, and what becomes of the offer.
#pragma once

#include "guest/socket/socket.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::guest {

// NEARWIRE_EAGER.
[[gnu::visibility("hidden")]] extern bool eager;

// Pairing takes three calls from each end, so a long write on TCP goes in steps of this size, and can move up
// between them. The last step is never short, or Nagle's algorithm might hold it back.
inline constexpr size_t kStepBytes = 128 << 10;
// False once so much has gone by TCP that the peer must be elsewhere. Needs no lock.
bool is_worth_steps(const Socket& socket, size_t bytes);

// With no lock held.

// After `bytes` have gone through the kernel's socket.
void count_tcp_traffic(Socket& socket, size_t bytes, bool sent);
// For NEARWIRE_EAGER: offers at once, and with `wait` gives the agent and the peer a moment, once.
void offer_eagerly(Socket& socket, bool wait);

// A set that came from another program may hold the sockets that came with it, so those stay on TCP.
void note_foreign_epoll_set();

// The rest need process_lock.

void accept_slot(const wire::Attach& message);
void accept_refusal(const wire::Refuse& message);
void offer_again_later(Socket& socket);
// Offers made so far will be declined, and made again.
void void_offers();
// Every socket that exists now may get another holder. No slot is taken until `child_has_started`.
void child_is_starting(Child child);
void child_has_started(bool in_child);
void begin_offering(Socket& socket, bool inherited);
// The socket, which has no slot, is about to be passed on.
void expect_new_holder(Socket& socket);
// Before the process's last descriptor of it is closed.
void tell_relatives_of_close(const Socket& socket);
bool may_be_shared(const Socket& socket);
// The socket leaves its slot, and takes no other.
void bar_from_rings(Socket& socket, wire::Reason reason);
wire::Reason reason_for_tcp(const Socket& socket);

}  // namespace nearwire::guest
