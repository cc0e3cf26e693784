#include "agent/local/crashed_channels.hpp"

#include <algorithm>
#include <span>

#include "agent/channels/channel_file.hpp"
#include "agent/processes/process.hpp"
#include "protocol/channel/host.hpp"

namespace nearwire::agent {

std::map<ino_t, std::set<uint64_t>> give_crash_notice_for(pid_t worker, ino_t dead_netns) {
  std::map<ino_t, std::set<uint64_t>> partners;
  const Process holder(worker);
  for (const Process::Memfd& memfd : holder.memfds()) {
    const auto name = ChannelName::parse(memfd.name);
    if (!name || std::ranges::count(name->netns, dead_netns) != 1) continue;
    const uint32_t dead = name->netns[0] == dead_netns ? 0 : 1;
    const auto memory = map_foreign_memfd<channel::Channel>(holder.open(memfd).get());
    if (!memory || !Process(name->pids[dead]).is_ending()) continue;  // it may be of the VM's next run
    const uint32_t later = std::min(memory->later_desk_count[dead].load(), channel::kDesks - 1);
    const auto lives = [dead](const auto& notes) { return !Process(notes[dead].pid).is_ending(); };
    if (std::ranges::any_of(std::span(memory->later_occupants, later), lives)) continue;
    memory->header.state.fetch_or(channel::Header::kCrashed);
    for (uint32_t slot = 0, slots = channel::slots_ever_given(*memory); slot < slots; ++slot) {
      if (memory->end(slot, dead).run() != channel::Run::kNone)
        partners[name->netns[1 - dead]].insert(memory->end(slot, 1 - dead).cookie);
    }
  }
  return partners;
}

}  // namespace nearwire::agent
