// Connects to the agent, and makes sure that it is the agent. While none is there, anyone who shares the VM's
// network can take its address, and would be sent sockets and could hand out channels of its own.
//
// The agent is root. Inside a user namespace that may not show, since every user from outside looks the same.
// So a listener outside the process's PID namespace may prove itself instead (wire::Challenge).
#pragma once

#include <cstddef>

namespace nearwire::guest {

enum class Identity { kAgent, kImpostor, kNotYetKnown };

// Returns a new socket connected to whoever has the agent's address, or -errno. Until `identify` says kAgent,
// the caller sends nothing on it, and reads nothing.
long dial_agent(int flags);
// The same, and it also reaches the agent of a VM that has departed.
long dial_for_hand_back(int flags);
// Never waits.
Identity identify(int socket);

bool send_with_descriptors(long socket, const void* message, size_t size, int first, int second = -1);

}  // namespace nearwire::guest
