// The cgroup programs that give each connection's two sockets a ticket (protocol/wire/ticket.h).
#pragma once

#include <filesystem>

#include "protocol/wire/ticket.hpp"

namespace nearwire::sockets {

// They serve every socket that is made in that cgroup or below it, and stay until it is removed. So an agent
// may find them there, and several agents share them. Throws if they cannot be attached.
void attach_tickets(const std::filesystem::path& cgroup);

// It takes the socket's lock.
wire::Ticket look_at_ticket(int socket);

}  // namespace nearwire::sockets
