// How a socket takes a slot by its ticket, with no agent on the path (protocol/channel/claim.hpp).
#pragma once

#include "guest/socket/socket.hpp"
#include "protocol/wire/ticket.hpp"

namespace nearwire::guest {

// Needs no lock.
wire::Ticket ask_for_ticket(int descriptor, wire::Question question);

enum class Claim {
  kTaken,
  kLater,       // the other end, the channel or a turn is still to come
  kPostponed,   // the agent is slow to give the channel
  kShared,      // a forked relative uses the socket
  kNeedsAgent,  // only an offer can bring it a slot
};

// With process_lock, for a socket in State::kFresh. It asks for a channel if `deserves_channel`, or if this
// is not the first connection to that process.
Claim claim(Socket& socket, bool deserves_channel);

// Whether `tcp.first_exchange` keeps a connection on TCP that has carried so many bytes.
bool is_in_first_exchange(uint64_t sent, uint64_t received);

// The other side could hide the socket's slot from the agent, which would then never probe the connection.
bool is_slot_hidden(const Socket& socket);

}  // namespace nearwire::guest
