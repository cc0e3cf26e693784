// Seals the channels that a survey has found and that the agent does not adopt: those of a forgotten agent,
// and those that only one of their two processes still has.
#pragma once

#include <unordered_set>

#include "agent/channels/device_channel.hpp"
#include "agent/channels/lease.hpp"
#include "agent/channels/slot_end.hpp"
#include "agent/local/survey.hpp"

namespace nearwire::agent {

enum class Sealed {
  kAll,
  kUncertain,  // a channel went from its process, or a recall is unfinished, so another survey is needed
  kNotAll,     // the VM may have an open channel: one of another layout, or one of too many
};

// On the VM's errand. `adopted` are the inodes to leave alone. Every step can be repeated, so it does not
// matter where an earlier agent was killed. Paging the guests is left to the caller.
Sealed seal_orphans(const Survey& found, const std::unordered_set<ino_t>& adopted, const LeaseSigner& signer);
// The ends that a process has in such a channel.
std::vector<SlotEnd> ends_of(pid_t pid, const ChannelName& name, channel::Channel& memory,
                             const LeaseSigner& signer);
// As `seal_orphans`, for the dead processes' sides of what an earlier worker's keeper has
// (processes/keeper.hpp).
void seal_kept(const Process& keeper, const std::unordered_set<ino_t>& adopted, const LeaseSigner& signer);
// The same for this kernel's side of a channel between two. False if a recall is unfinished.
bool seal_orphan(const DeviceChannel& orphan, const LeaseSigner& signer);

}  // namespace nearwire::agent
