#include "agent/channels/sweep.hpp"

#include <fmt/format.h>

#include "agent/channels/release_0_2.hpp"
#include "agent/channels/sealing.hpp"
#include "base/log.hpp"
#include "protocol/channel/host.hpp"

namespace nearwire::agent {
namespace {

using channel::Header;

// The steps of sealing.hpp, for the one process's sides. The sweep of the other's VM does the same for it.
// `cookie_of` takes a slot and a side. True if the channel was open.
template <typename Layout, typename CookieOf>
bool seal_channel(const Process& process, const ChannelName& name, Layout& memory, CookieOf cookie_of) {
  const uint32_t slots = channel::slots_ever_given(memory);
  const bool was_open = (memory.header.state.load() & Header::kSealed) == 0;
  for (const int side : {0, 1}) {
    if (was_open && slots > 0 && !locate(name.pids[side])) memory.header.state.fetch_or(Header::died(side));
  }
  ResetOnClose unread;
  for (uint32_t slot = 0; slot < slots; ++slot) {
    for (const int side : {0, 1}) {
      const bool has_unread = seal(memory.slots[slot].ring[side]) != 0;
      if (name.pids[side] != process.pid()) continue;
      auto& tenancy = memory.tenancy(slot, side);
      const Tenant reader{&tenancy.state, &tenancy.descriptor, cookie_of(slot, side)};
      const bool was_begun = (tenancy.state.load() & channel::Tenancy::kLingerWanted) != 0;
      has_unread || was_begun ? unread.add(reader) : end_loan(reader);
    }
  }
  unread.apply(process);
  memory.header.state.fetch_or(Header::kSealed);
  for (uint32_t slot = 0; slot < slots; ++slot) {
    for (auto& ring : memory.slots[slot].ring) wake_sleepers(ring.sleeping);
  }
  return was_open;
}

template <typename Layout>
bool map_and_seal(const Process& process, const FoundChannel& found, const base::Descriptor& file,
                  const LeaseSigner& signer) {
  const auto memory = map_foreign_memfd<Layout>(file.get());
  if (!memory) return false;
  // Without the key there is only the channel's own word for a cookie.
  const bool was_open = seal_channel(process, found.name, *memory, [&](uint32_t slot, int side) {
    if constexpr (std::is_same_v<Layout, channel::Channel>) {
      if (found.name.signer == signer.id())
        return signer.read(*memory, found.name.id, slot).ends[side].cookie;
    }
    return memory->tenancy(slot, side).cookie;
  });
  mark_sealed(fmt::format("/proc/self/fd/{}", file.get()));
  return was_open;
}

}  // namespace

Swept sweep(const Survey& found, const std::unordered_set<ino_t>& adopted, const LeaseSigner& signer) {
  const Effort effort;
  bool knows_all = true;
  bool has_opened_all = true;
  size_t sealed = 0;
  for (const FoundGuest& guest : found.guests) {
    for (const FoundChannel& each : guest.channels) {
      if (adopted.contains(each.memfd.inode)) continue;
      if (effort.is_spent()) return Swept::kUnclean;
      const Process process(guest.task);
      const base::Descriptor file = process.open(each.memfd);
      if (!file) {
        has_opened_all = false;
      } else if (each.name.layout_version == channel::kLayoutVersion) {
        sealed += map_and_seal<channel::Channel>(process, each, file, signer) ? 1 : 0;
      } else if (each.name.layout_version == release_0_2::kVersion) {
        sealed += map_and_seal<release_0_2::Layout>(process, each, file, signer) ? 1 : 0;
      } else {
        knows_all = false;
      }
    }
  }
  if (sealed > 0) log::info("orphans_sealed", {{"channels", sealed}});
  if (!found.is_whole || !knows_all) return Swept::kUnclean;
  return has_opened_all ? Swept::kClean : Swept::kUncertain;
}

}  // namespace nearwire::agent
