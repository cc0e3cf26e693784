// Connects to the agent, and makes sure that it is the agent. While none is there, anyone who shares the VM's
// network can take its address, and would be sent sockets and could hand out channels of its own.
//
// The agent is root. Inside a user namespace that may not show, since every user from outside looks the same.
// And a container that shares the network has a root of its own. So a listener outside the process's PID
// namespace must prove itself instead (wire::Challenge).
#pragma once

#include <cstddef>

namespace nearwire::guest {

enum class Identity { kAgent, kImpostor, kNotYetKnown };

// Returns a new socket connected to whoever has the agent's address, or -errno. Until `identify` says kAgent,
// the caller reads nothing from it, and sends nothing except a session's messages to root.
long dial_for_session(int flags);
// For a message that anybody may read, and that has no answer. False if nobody listens.
bool tell_agent_without_session(const void* message, size_t size);
enum class Hearing {
  kRead,
  kUnread,      // somebody listens, and may be frozen
  kNobody,      // has the agent's address
  kOutOfReach,  // this process may not dial, or has no descriptor to spare
};
// The same, but it waits so long for the message to be read.
Hearing ask_agent(const void* message, size_t size, int milliseconds);
// Never waits.
Identity identify(int socket);
bool is_roots(int socket);

bool send_with_descriptors(long socket, const void* message, size_t size, int first, int second);

}  // namespace nearwire::guest
