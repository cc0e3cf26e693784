// What the agent does for a socket whose peer has died in a run (journal/endings.md). That peer's kernel has
// sent one reset in place of a FIN, which TCP never repeats. All of it is for a VM's errands.
#pragma once

#include <optional>
#include <vector>

#include "agent/channels/slot_end.hpp"

namespace asio {
class io_context;
}

namespace nearwire::agent {

class Session;

// Whether the end's peer has a run that nobody will end.
bool is_owed_a_reset(const SlotEnd& end);

// Stores the peer's channel::Fate, once its reset has had the time to come. `peers_vm` is null for an agent
// that has only found it dead.
void judge_dead_peer(int socket, const SlotEnd& end, const PeersVm* peers_vm);

// Has the socket send one packet, which a kernel that lacks the connection answers with a reset. It may move
// the calling thread to the socket's namespace.
void draw_reset(int socket);

// On the loop. Does both for those of the session's ends whose peers turn out dead, until their sockets have
// closed. It also vouches for their heirs' half-closes (Fate::kHalfClosed). It keeps neither the session nor
// the channel.
void draw_lost_resets(asio::io_context& loop, Session& session, std::weak_ptr<ChannelFile> file,
                      std::vector<SlotEnd> ends, std::optional<PeersVm> peers_vm);

}  // namespace nearwire::agent
