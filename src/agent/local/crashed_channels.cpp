#include "agent/local/crashed_channels.hpp"

#include <algorithm>
#include <span>
#include <sstream>

#include "agent/channels/channel_file.hpp"
#include "agent/processes/keeper.hpp"
#include "agent/processes/process.hpp"
#include "protocol/channel/host.hpp"

namespace nearwire::agent {
namespace {

std::map<ino_t, std::set<uint64_t>> give_notice(const Process& holder,
                                                const std::function<bool(ino_t)>& is_dead) {
  std::map<ino_t, std::set<uint64_t>> partners;
  for (const Process::Memfd& memfd : holder.memfds()) {
    const auto name = ChannelName::parse(memfd.name);
    if (!name || std::ranges::count_if(name->netns, is_dead) != 1) continue;
    const uint32_t dead = is_dead(name->netns[0]) ? 0 : 1;
    const auto memory = map_foreign_memfd<channel::Channel>(holder.open(memfd).get());
    if (!memory) continue;
    // Its processes may outlive the VM's --pid for a moment, and their end must not pass for a kill.
    memory->header.state.fetch_or(channel::Header::kCrashed);
    if (!Process(name->pids[dead]).is_ending()) continue;  // it may be of the VM's next run
    const uint32_t later = std::min(memory->later_desk_count[dead].load(), channel::kDesks - 1);
    const auto lives = [dead](const auto& notes) { return !Process(notes[dead].pid).is_ending(); };
    if (std::ranges::any_of(std::span(memory->later_occupants, later), lives)) continue;
    for (uint32_t slot = 0, slots = channel::slots_ever_given(*memory); slot < slots; ++slot) {
      if (memory->end(slot, dead).run() != channel::Run::kNone)
        partners[name->netns[1 - dead]].insert(memory->end(slot, 1 - dead).cookie);
    }
  }
  return partners;
}

// It tells a process from a later one with its id. Empty if it has ended.
std::string start_of(const Process& process) {
  constexpr int kFieldsAfterName = 20;
  const std::string stat = process.read("stat");
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string start;
  for (int field = 0; field < kFieldsAfterName; ++field) fields >> start;
  return start;
}

}  // namespace

std::map<ino_t, std::set<uint64_t>> give_crash_notice_for(pid_t worker, ino_t dead_netns) {
  return give_notice(Process(worker), [dead_netns](ino_t netns) { return netns == dead_netns; });
}

std::function<void()> crash_notice_for_keepers(std::map<ino_t, pid_t> vms) {
  std::map<pid_t, std::string> keepers;  // the result outlives them, so it holds no descriptor
  for (const Process& each : keeper::earlier()) keepers.emplace(each.pid(), start_of(each));
  if (keepers.empty()) return {};
  return [keepers, all = std::make_shared<const std::map<ino_t, pid_t>>(std::move(vms))] {
    std::map<ino_t, bool> known;
    const auto is_dead = [&](ino_t netns) {
      const auto [entry, is_new] = known.try_emplace(netns, true);
      if (const auto vm = all->find(netns); is_new && vm != all->end())
        entry->second = vm->second != 0 && Process(vm->second).is_ending();
      return entry->second;
    };
    for (const auto& [pid, start] : keepers) {
      if (const Process holder(pid); start_of(holder) == start) give_notice(holder, is_dead);
    }
  };
}

}  // namespace nearwire::agent
