// The agent's part in a recall (protocol/channel/recall.hpp). It needs nothing of the writer, which may be
// frozen. It borrows sockets, so it is for a VM's errands.
#pragma once

#include <future>
#include <vector>

#include "agent/channels/slot_end.hpp"
#include "agent/processes/residents.hpp"

namespace nearwire::agent {

// What has been sealed. Nobody comes back to a sealed channel, so its sockets keep no wire::kRingsMark for
// the sake of their peers' runs.
enum class Scope { kSlot, kChannel };

// The processes in a VM that may have inherited the sockets of one that has ended. The first to ask for them
// makes the search.
using Heirs = std::shared_future<Residents>;
Heirs heirs_in(ino_t netns);

// Ends the runs of some ends that `process` has in sealed slots of one channel, and takes the
// wire::kRingsMark off their sockets as far as the runs allow. If the process is ending, it sets
// channel::Desk::kDied, and turns to any `heirs`. Returns the ends whose unread bytes need another try.
std::vector<SlotEnd> recall_ends(const Process& process, const std::vector<SlotEnd>& ends, Scope scope,
                                 const Heirs& heirs = {});

// The same for a process that has ended, in a channel that is being sealed. It serves each socket that an
// heir has at the same descriptor, as a forked child does, so that the connection goes on.
void recall_from_heirs(const Process& ended, const Heirs& heirs, std::vector<SlotEnd> ends);

}  // namespace nearwire::agent
