#include "agent/local/orphans.hpp"

#include <fmt/format.h>

#include "agent/channels/ending.hpp"
#include "agent/local/recalls.hpp"
#include "base/log.hpp"
#include "protocol/channel/host.hpp"

namespace nearwire::agent {
namespace {

using channel::Header;

constexpr pid_t kUnderOtherKernel = -1;

bool is_sealed(const channel::Channel& memory) {
  return (memory.header.state.load() & Header::kSealed) != 0;
}

// A survey names a process by another thread if its first has ended.
bool is_side_of(const Process& process, pid_t side) {
  return side == process.pid() || side == process.thread_group();
}

// The steps of broker/sealing.hpp, for the one process's sides. The same is done in the other's VM.
// False if some recall is unfinished. A peer could name any socket in a lease, so an end that does not bear
// this agent's signature is left to its guest.
bool seal_channel(const Process& process, const ChannelName& name, channel::Channel& memory,
                  const LeaseSigner& signer) {
  const uint32_t slots = channel::slots_ever_given(memory);
  memory.grants.unfinished.fetch_or(channel::Grants::kEnding);
  for (const int side : {0, 1}) {
    if (!is_sealed(memory) && slots > 0 && name.pids[side] != kUnderOtherKernel &&
        Process(name.pids[side]).is_ending())
      memory.header.state.fetch_or(Header::died(side));
  }
  for (uint32_t slot = 0; slot < slots; ++slot) seal_slot(memory, slot);
  bool is_finished = true;
  for (const uint32_t side : {0U, 1U}) {
    if (!is_side_of(process, name.pids[side])) continue;
    std::vector<SlotEnd> ends;
    for (uint32_t slot = 0; slot < slots; ++slot) {
      ends.push_back({&memory, slot, side, signer.read(memory, name.id, slot).ends[side].cookie});
      if (!is_sealed(memory)) ends.back().shared().is_borrowed.store(0);  // a dead agent's loans
    }
    is_finished &= recall_ends(process, ends, Scope::kChannel).empty();
  }
  finish_seal(memory, slots);
  return is_finished;
}

}  // namespace

bool seal_orphan(const DeviceChannel& orphan, const LeaseSigner& signer) {
  ChannelName name{.id = DeviceChannel::kIdInLeases, .pids = {kUnderOtherKernel, kUnderOtherKernel}};
  name.pids.at(orphan.side) = orphan.pid;
  return seal_channel(Process(orphan.pid), name, orphan.file->memory(), signer);
}

Sealed seal_orphans(const Survey& found, const std::unordered_set<ino_t>& adopted,
                    const LeaseSigner& signer) {
  const Effort effort;
  bool knows_all = true;
  bool is_certain = true;
  size_t sealed = 0;
  for (const FoundGuest& guest : found.guests) {
    for (const FoundChannel& each : guest.channels) {
      if (adopted.contains(each.memfd.inode)) continue;
      if (effort.is_spent()) return Sealed::kNotAll;
      const Process process(guest.task);
      const base::Descriptor file = process.open(each.memfd);
      if (!file) {
        is_certain = false;
      } else if (each.name.layout_version != channel::kLayoutVersion) {
        knows_all &= is_marked_sealed(file.get());
      } else if (const auto memory = map_foreign_memfd<channel::Channel>(file.get())) {
        sealed += is_sealed(*memory) ? 0 : 1;
        is_certain &= seal_channel(process, each.name, *memory, signer);
        mark_sealed(fmt::format("/proc/self/fd/{}", file.get()));
      }
    }
  }
  if (sealed > 0) log::info("orphans_sealed", {{"channels", sealed}});
  if (!found.is_whole || !knows_all) return Sealed::kNotAll;
  return is_certain ? Sealed::kAll : Sealed::kUncertain;
}

}  // namespace nearwire::agent
