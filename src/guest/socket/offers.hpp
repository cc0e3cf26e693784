// When a connection seeks a slot, and what becomes of that. It takes one by its ticket if it can
// (claims.hpp), and is otherwise offered to the agent.
//
// Connections that close within a second teach their process two things. While those that it dials are too
// short to pay for a claim, it signs none, and they then have no ticket at either end. And each that troubles
// the agent in vain doubles the traffic that the next one needs for that.
//
// A new connection seeks one ahead of its first calls, if the process has any channel. Any other does so
// after calls that have moved bytes over TCP.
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
// Whether a new socket that may dial is to be signed.
bool wants_ticket();
// For a socket that has just been made, accepted or given to the process.
void note_opening(Socket& socket, bool may_claim);
void note_listener(Socket& socket, const Socket& listener);
// A set that came from another program may hold the sockets that came with it, so those stay on TCP.
void note_foreign_epoll_set();

// With no lock held.

enum class Ahead { kOfWait, kOfRead, kOfWrite };
void seek_slot_ahead(Socket& socket, Ahead ahead);
inline void seek_slot_if_new(Socket& socket, Ahead ahead) {
  if (!socket.offering.is_old && has_met_anyone()) seek_slot_ahead(socket, ahead);
}
// After a slow call has moved `bytes` through the kernel's socket.
void count_tcp_traffic(Socket& socket, size_t bytes, bool sent);
// For NEARWIRE_EAGER: offers at once. The first call that may block, by its `flags` and the socket's, also
// gives the agent and the peer a moment.
void offer_eagerly(Socket& socket, int flags);

// The rest need process_lock.

// The process of that name has met this one, or will not. 0 is nobody's.
void accept_channel(uint64_t name);
void accept_decline(const wire::Decline& message);
void accept_slot(const wire::Attach& message);
void accept_refusal(const wire::Refuse& message);
// The offers made so far are lost, and will be made again.
void void_offers();
// Connections whose peers were on other hosts seek a slot again.
void note_arrivals(const Arrivals& arrivals);
// For a dialler that has just taken a slot under NEARWIRE_EAGER, which spares it a write to TCP. Packets of
// the last `settled_ms` show that the network carries it.
void ask_for_probe_if_quiet(const Socket& socket, uint32_t settled_ms);
// As the socket closes.
void judge_offer(Socket& socket);
// Just before the socket leaves its slot.
void note_leaving(Socket& socket);
// The socket changes hands (holders.hpp), and so stays on TCP for good.
void expect_new_holder(Socket& socket);
// The socket's rings end, and it takes no other slot.
void bar_from_rings(Socket& socket, wire::Reason reason);
wire::Reason reason_for_tcp(const Socket& socket);

}  // namespace nearwire::guest
