// Who has a channel's desks, as an earlier agent has left it in the memfd's name and in signed notes.
#pragma once

#include <vector>

#include "agent/channels/lease.hpp"
#include "agent/channels/slot_end.hpp"

namespace nearwire::agent {

// Stands for a process under another kernel, or one whose note does not bear this agent's signature.
inline constexpr pid_t kUnknownProcess = -1;

using Occupants = std::array<std::vector<channel::Occupant>, 2>;  // by side, and then by desk

Occupants read_occupants(const ChannelName& name, const channel::Channel& memory, const LeaseSigner& signer);

}  // namespace nearwire::agent
