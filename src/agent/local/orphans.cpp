#include "agent/local/orphans.hpp"

#include <fmt/format.h>

#include "agent/channels/waking.hpp"
#include "agent/local/last_release.hpp"
#include "agent/local/loans.hpp"
#include "base/log.hpp"
#include "protocol/channel/host.hpp"

namespace nearwire::agent {
namespace {

using channel::Header;

constexpr pid_t kUnderOtherKernel = -1;

// The steps of broker/sealing.hpp, for the one process's sides. The same is done in the other's VM.
// True if the channel was open.
bool seal_channel(const Process& process, const ChannelName& name, channel::Channel& memory,
                  const LeaseSigner& signer) {
  // Without the key there is only the channel's own word for a cookie.
  const auto cookie_of = [&](uint32_t slot, int side) {
    return name.signer == signer.id() ? signer.read(memory, name.id, slot).ends[side].cookie
                                      : memory.tenancy(slot, side).cookie;
  };
  const uint32_t slots = channel::slots_ever_given(memory);
  const bool was_open = (memory.header.state.load() & Header::kSealed) == 0;
  for (const int side : {0, 1}) {
    if (was_open && slots > 0 && name.pids[side] != kUnderOtherKernel && !locate(name.pids[side]))
      memory.header.state.fetch_or(Header::died(side));
  }
  std::vector<SlotEnd> unread;
  for (uint32_t slot = 0; slot < slots; ++slot) {
    for (const int side : {0, 1}) {
      const bool has_unread = seal(memory.slots[slot].ring[side]) != 0;
      if (name.pids[side] != process.pid()) continue;
      auto& tenancy = memory.tenancy(slot, side);
      const SlotEnd reader{&tenancy.state, &tenancy.descriptor, cookie_of(slot, side)};
      const bool was_begun = (tenancy.state.load() & channel::Tenancy::kLingerWanted) != 0;
      has_unread || was_begun ? add_reader(unread, reader) : end_loan(reader);
    }
  }
  reset_on_close(process, unread);
  memory.header.state.fetch_or(Header::kSealed);
  for (uint32_t slot = 0; slot < slots; ++slot) {
    for (auto& ring : memory.slots[slot].ring) wake_sleepers(ring.sleeping);
  }
  return was_open;
}

bool map_and_seal(const Process& process, const FoundChannel& found, const base::Descriptor& file,
                  const LeaseSigner& signer) {
  std::optional<bool> was_open;
  if (found.name.layout_version == last_release::kLayoutVersion) {
    was_open = last_release::seal_channel(process, found.name, file.get());
  } else if (const auto memory = map_foreign_memfd<channel::Channel>(file.get())) {
    was_open = seal_channel(process, found.name, *memory, signer);
  }
  if (was_open.has_value()) mark_sealed(fmt::format("/proc/self/fd/{}", file.get()));
  return was_open.value_or(false);
}

}  // namespace

void seal_orphan(const DeviceChannel& orphan, const LeaseSigner& signer) {
  ChannelName name{.pids = {kUnderOtherKernel, kUnderOtherKernel}, .signer = ~signer.id()};
  name.pids.at(orphan.side) = orphan.pid;
  seal_channel(Process(orphan.pid), name, orphan.file->memory(), signer);
}

Sealed seal_orphans(const Survey& found, const std::unordered_set<ino_t>& adopted,
                    const LeaseSigner& signer) {
  const Effort effort;
  bool knows_all = true;
  bool has_opened_all = true;
  size_t sealed = 0;
  for (const FoundGuest& guest : found.guests) {
    for (const FoundChannel& each : guest.channels) {
      if (adopted.contains(each.memfd.inode)) continue;
      if (effort.is_spent()) return Sealed::kNotAll;
      const Process process(guest.task);
      const base::Descriptor file = process.open(each.memfd);
      if (!file) {
        has_opened_all = false;
      } else if (each.name.layout_version == channel::kLayoutVersion ||
                 each.name.layout_version == last_release::kLayoutVersion) {
        sealed += map_and_seal(process, each, file, signer) ? 1 : 0;
      } else {
        knows_all = false;
      }
    }
  }
  if (sealed > 0) log::info("orphans_sealed", {{"channels", sealed}});
  if (!found.is_whole || !knows_all) return Sealed::kNotAll;
  return has_opened_all ? Sealed::kAll : Sealed::kUncertain;
}

}  // namespace nearwire::agent
