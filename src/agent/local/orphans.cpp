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

std::vector<SlotEnd> ends_of(uint32_t side, const ChannelName& name, channel::Channel& memory,
                             const LeaseSigner& signer) {
  std::vector<SlotEnd> ends;
  for (uint32_t slot = 0, slots = channel::slots_ever_given(memory); slot < slots; ++slot) {
    const uint64_t cookie = name.names[0] != 0 ? memory.end(slot, side).cookie
                                               : signer.read(memory, name.id, slot).ends[side].cookie;
    ends.push_back({&memory, slot, side, cookie, {name.names[side], name.names[1 - side]}});
  }
  return ends;
}

// A channel whose one process has died is found only in the other's VM. That must not wait long for the
// heirs'.
class HeirSearch {
 public:
  void recall(const ChannelName& name, uint32_t dead, std::vector<SlotEnd> ends,
              std::shared_ptr<void> memory) {
    std::erase_if(ends, [](const SlotEnd& end) {
      return end.cookie == kNoCookie ||
             (end.shared().run() == channel::Run::kNone && !channel::has_unread(end.incoming()));
    });
    const Clock::time_point began = Clock::now();
    if (ends.empty() || left_ <= Clock::duration()) return;
    const Heirs& heirs = heirs_.try_emplace(name.netns[dead], heirs_in(name.netns[dead])).first->second;
    auto work = [pid = name.pids[dead], heirs, ends = std::move(ends), memory = std::move(memory)]() mutable {
      recall_from_heirs(Process(pid), heirs, ends);
      memory.reset();
    };
    queue_.start(std::move(work)).wait_for(left_);
    left_ -= Clock::now() - began;
  }

 private:
  Clock::duration left_ = std::chrono::seconds(1);
  std::map<ino_t, Heirs> heirs_;
  base::JobQueue queue_;
};

// The steps of broker/sealing.hpp, for the one process's sides. The same is done in the other's VM.
// False if some recall is unfinished. A peer could name any socket in a lease, so an end that does not bear
// this agent's signature is left to its guest.
bool seal_channel(const Process& process, const ChannelName& name,
                  const std::shared_ptr<channel::Channel>& mapped, const LeaseSigner& signer,
                  HeirSearch& search) {
  channel::Channel& memory = *mapped;
  memory.grants.unfinished.fetch_or(channel::Grants::kEnding);
  const uint32_t slots = channel::slots_ever_given(memory);
  std::array<bool, 2> has_died{};
  for (const int side : {0, 1}) {
    has_died[side] = !is_sealed(memory) && slots > 0 && name.pids[side] != kUnderOtherKernel &&
                     Process(name.pids[side]).is_ending();
    if (has_died[side]) memory.header.state.fetch_or(Header::died(side));
  }
  for (uint32_t slot = 0; slot < slots; ++slot) seal_slot(memory, slot);
  bool is_finished = true;
  for (const uint32_t side : {0U, 1U}) {
    if (!has_died[side] && !is_side_of(process, name.pids[side])) continue;
    const std::vector<SlotEnd> ends = ends_of(side, name, memory, signer);
    for (const SlotEnd& end : ends) {
      if (!is_sealed(memory)) end.shared().is_borrowed.store(0);  // a dead agent's loans
    }
    if (has_died[side]) {
      search.recall(name, side, ends, mapped);
    } else {
      is_finished &= recall_ends(process, ends, Scope::kChannel).empty();
    }
  }
  finish_seal(memory, slots);
  return is_finished;
}

}  // namespace

bool seal_orphan(const DeviceChannel& orphan, const LeaseSigner& signer) {
  ChannelName name{.id = DeviceChannel::kIdInLeases, .pids = {kUnderOtherKernel, kUnderOtherKernel}};
  name.pids.at(orphan.side) = orphan.pid;
  HeirSearch search;
  return seal_channel(Process(orphan.pid), name, {orphan.file, &orphan.file->memory()}, signer, search);
}

Sealed seal_orphans(const Survey& found, const std::unordered_set<ino_t>& adopted,
                    const LeaseSigner& signer) {
  const Effort effort;
  HeirSearch search;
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
      } else if (const std::shared_ptr memory = map_foreign_memfd<channel::Channel>(file.get())) {
        sealed += is_sealed(*memory) ? 0 : 1;
        is_certain &= seal_channel(process, each.name, memory, signer, search);
        mark_sealed(fmt::format("/proc/self/fd/{}", file.get()));
      }
    }
  }
  if (sealed > 0) log::info("orphans_sealed", {{"channels", sealed}});
  if (!found.is_whole || !knows_all) return Sealed::kNotAll;
  return is_certain ? Sealed::kAll : Sealed::kUncertain;
}

void seal_kept(const Process& keeper, const std::unordered_set<ino_t>& adopted, const LeaseSigner& signer) {
  HeirSearch search;
  for (const Process::Memfd& memfd : keeper.memfds()) {
    const auto name = adopted.contains(memfd.inode) ? std::nullopt : ChannelName::parse(memfd.name);
    if (!name || name->layout_version != channel::kLayoutVersion) continue;
    for (const uint32_t side : {0U, 1U}) {
      if (!Process(name->pids[side]).is_ending()) continue;
      const std::shared_ptr memory = map_foreign_memfd<channel::Channel>(keeper.open(memfd).get());
      if (!memory) break;
      // If it is sealed, that side may have died since.
      is_sealed(*memory) ? search.recall(*name, side, ends_of(side, *name, *memory, signer), memory)
                         : void(seal_channel(keeper, *name, memory, signer, search));
    }
  }
}

}  // namespace nearwire::agent
