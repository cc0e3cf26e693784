// The agent's part in a recall (protocol/channel/recall.hpp). It needs nothing of the writer, which may be
// frozen. It borrows sockets, so it is for a VM's errands.
#pragma once

#include <set>
#include <vector>

#include "agent/channels/slot_end.hpp"
#include "agent/processes/process.hpp"

namespace nearwire::agent {

// What has been sealed. Nobody comes back to a sealed channel, so its sockets keep no wire::kRingsMark for
// the sake of their peers' runs.
enum class Scope { kSlot, kChannel };

// Ends the runs of some ends that `process` has in sealed slots of one channel, and takes the
// wire::kRingsMark off their sockets as far as the runs allow. If the process is ending, it sets
// channel::Header::died instead. Returns the ends whose unread bytes need another try.
std::vector<SlotEnd> recall_ends(const Process& process, const std::vector<SlotEnd>& ends, Scope scope);

// For the ends of a process that has died. If one of `candidates` has such a socket at the same descriptor,
// as a forked child does, this ends its run, so that the connection goes on. It passes over a ring with
// unread bytes: its reader takes those in place, perhaps from a copy, and the heir's guest resets the
// connection.
void release_to_heirs(const std::set<pid_t>& candidates, std::vector<SlotEnd> ends);

}  // namespace nearwire::agent
