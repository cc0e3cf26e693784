// The cgroup programs that give each connection's two sockets a ticket (protocol/wire/ticket.h).
#pragma once

#include <filesystem>

#include "protocol/wire/ticket.hpp"

namespace nearwire::sockets {

inline constexpr char kRootCgroup[] = "/sys/fs/cgroup";

// They serve every socket that is made in that cgroup or below it, and outlive the caller. So an agent may
// find them there, and several agents share them. Those of another release, whose names end in another
// number, are replaced. Throws if they cannot be attached.
void attach_tickets(const std::filesystem::path& cgroup);
// The agent cannot recall a claimed slot without them, so its connections must have left their rings.
void detach_tickets(const std::filesystem::path& cgroup);
bool has_ticket_programs(const std::filesystem::path& cgroup);

// It takes the socket's lock.
wire::Ticket look_at_ticket(int socket);

}  // namespace nearwire::sockets
