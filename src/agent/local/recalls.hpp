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

// What the agent knows of a channel that it has been holding, as opposed to one that it has only found.
struct Acquaintance {
  Heirs heirs;
  ino_t memfd;
  PeersVm peers_vm;
};

// Ends the runs of some ends that `process` has in sealed slots of one channel, and takes the marks off their
// sockets as far as the runs allow. If the process is ending or has become another program, it sets
// channel::Desk::kDied and turns to any heirs. Returns the ends whose unread bytes need another try.
std::vector<SlotEnd> recall_ends(const Process& process, const std::vector<SlotEnd>& ends, Scope scope,
                                 const Acquaintance* known = nullptr);

// Whether another errand ends the runs of some ends' peers meanwhile.
enum class Peers { kAreBeingRecalled, kComeLater };

// The same for the ends of a process that is proved dead, in a channel that is being sealed. It serves each
// socket that a forked relative holds, so that the connection goes on, and borrows no other.
void recall_from_heirs(const Heirs& heirs, const std::vector<SlotEnd>& ends, Peers peers);

}  // namespace nearwire::agent
