// When a connection is offered to the agent, and what becomes of the offer.
#pragma once

#include "guest/link/far_addresses.hpp"
#include "guest/socket/socket.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::guest {

// NEARWIRE_EAGER. With the value "wait", which is for test suites, even a call that must not block waits for
// a slot and for room in its pool. "patient" does that for so long that a slow agent changes no result.
[[gnu::visibility("hidden")]] extern bool eager;
[[gnu::visibility("hidden")]] extern bool every_call_waits;
[[gnu::visibility("hidden")]] extern bool waits_are_patient;

// These need no lock.

// At the end of a slow call. Decides how many calls may take the direct path before the next slow one.
void allow_direct_calls(Socket& socket);
// Each says which service a new connection belongs to (payoff.hpp), and lets its first calls go direct.
void note_destination(Socket& socket, const void* address, size_t size);
void note_listener(Socket& socket, const Socket& listener);
// A set that came from another program may hold the sockets that came with it, so those stay on TCP.
void note_foreign_epoll_set();

// With no lock held.

// After a slow call has moved `bytes` through the kernel's socket.
void count_tcp_traffic(Socket& socket, size_t bytes, bool sent);
// For NEARWIRE_EAGER: offers at once. The first call that may block, by its `flags` and the socket's, also
// gives the agent and the peer a moment.
void offer_eagerly(Socket& socket, int flags);

// The rest need process_lock.

void accept_slot(const wire::Attach& message);
void accept_refusal(const wire::Refuse& message);
// The offers made so far are lost, and will be made again.
void void_offers();
// Makes the offers that were held back while their peers were on other hosts.
void make_held_offers(const Arrivals& arrivals);
// For a socket that has begun to listen.
void begin_service(Socket& listener);
// As the socket closes. Tells its service whether its offer has paid.
void judge_offer(Socket& socket);
// At exit too. A child that has made only short calls since its rings paid would otherwise count as a loss.
void close_account_if_paid(Socket& socket);
// Just before the socket leaves its slot.
void note_leaving(Socket& socket);
// The socket changes hands (holders.hpp), and so stays on TCP for good.
void expect_new_holder(Socket& socket);
// The socket's rings end, and it takes no other slot.
void bar_from_rings(Socket& socket, wire::Reason reason);
wire::Reason reason_for_tcp(const Socket& socket);

}  // namespace nearwire::guest
