// Which processes of a VM may share a side of a channel, and so read each other's bytes (journal/desks.md).
#pragma once

#include "agent/messages/messages.hpp"
#include "agent/processes/process.hpp"

namespace nearwire::agent {

// It looks into the process, so it is for an errand. `flags` are those of its wire::Meet.
to_broker::Kinship kinship_of(const Process& process, uint8_t flags);

}  // namespace nearwire::agent
