#include "agent/channels/sweep.hpp"

#include <algorithm>
#include <map>

#include "agent/channels/sealing.hpp"
#include "agent/pairing/mailbox.hpp"
#include "base/log.hpp"
#include "protocol/channel/host.hpp"

namespace nearwire::agent {
namespace {

using channel::Header;
using channel::Tenancy;

// Several times what a VM at all its limits needs. One that maps memfds without end must not stop a recovery.
constexpr std::chrono::seconds kMostCpuForVm{3};

class Sweep {
 public:
  explicit Sweep(RunningTotals& totals) : totals_(totals) {}

  // False if the process may still have an open channel.
  bool visit(Vm& vm, const Process& process) {
    charged_until_ = cpu_time();
    if (!has_time_for(vm)) return false;
    bool all_sealed = true;
    const auto memfds = process.memfds();
    for (const auto& memfd : memfds) {
      if (!has_time_for(vm)) return false;
      const auto name = ChannelName::parse(memfd.name);
      if (!name) continue;
      if (name->layout_version != channel::kLayoutVersion) {
        all_sealed = false;
        continue;
      }
      const base::Descriptor file = process.open(memfd);
      if (const auto memory = map_foreign_memfd<channel::Channel>(file.get())) {
        seal(vm, process, *name, *memory);
        mark_sealed(file.get());
      }
    }
    for (const auto& memfd : memfds) {
      if (memfd.name != wire::kMailboxName || !has_time_for(vm)) continue;
      const auto mailbox = map_foreign_memfd<wire::Mailbox>(process.open(memfd).get());
      if (mailbox && mailbox->wire_version == wire::kVersion) hang_up(vm, process, *mailbox);
    }
    return has_time_for(vm) && all_sealed;
  }

  [[nodiscard]] size_t channels_sealed() const { return channels_sealed_; }

 private:
  bool has_time_for(const Vm& vm) {
    const auto now = cpu_time();
    return (spent_[&vm] += now - std::exchange(charged_until_, now)) < kMostCpuForVm;
  }

  // Whether the process that was given one side of a channel still has it.
  bool still_maps(pid_t pid, const ChannelName& name) {
    const auto [entry, is_new] = memfds_by_pid_.try_emplace(pid);
    if (is_new) {
      const auto located = locate(pid);
      if (located) entry->second = Process(located->task).memfds();
    }
    return std::ranges::count(entry->second, name.text(), &Process::Memfd::name) > 0;
  }

  void seal(Vm& vm, const Process& process, const ChannelName& name, channel::Channel& memory) {
    // Slots are given out from the lowest, and each keeps a cookie for good.
    uint32_t slots = 0;
    while (slots < channel::kSlots && memory.tenancy(slots, 0).cookie != 0) ++slots;

    if ((memory.header.state.load() & Header::kSealed) == 0) {
      ++channels_sealed_;
      for (const int side : {0, 1}) {
        if (slots > 0 && !still_maps(name.pids[side], name)) memory.header.state.fetch_or(Header::died(side));
      }
    }
    for (uint32_t slot = 0; slot < slots; ++slot) {
      for (const int side : {0, 1}) {
        const bool has_unread = channel::seal(memory.slots[slot].ring[side]) != 0;
        Tenancy& tenancy = memory.tenancy(slot, side);
        const uint32_t state = tenancy.state.load();
        if (name.pids[side] != process.pid() || (state & Tenancy::kLingerDone) != 0) continue;
        if (has_unread) set_linger({vm, process, tenancy, tenancy.cookie});
        if ((state & Tenancy::kLingerBegun) != 0) tenancy.state.fetch_or(Tenancy::kLingerDone);
      }
    }
    memory.header.state.fetch_or(Header::kSealed);
    for (uint32_t slot = 0; slot < slots; ++slot) {
      for (channel::Ring& ring : memory.slots[slot].ring) wake_sleepers(ring);
    }
  }

  void hang_up(Vm& vm, const Process& process, wire::Mailbox& mailbox) {
    count_bytes(mailbox, totals_, vm.spec.name);
    mailbox.notices.fetch_or(wire::Mailbox::kSeals | wire::Mailbox::kHungUp);
    base::Descriptor bell = process.borrow(mailbox.bell_descriptor.load());
    if (is_bell(bell.get())) ring_bell(bell.get());
    vm.discard(std::move(bell));
  }

  RunningTotals& totals_;
  std::map<pid_t, std::vector<Process::Memfd>> memfds_by_pid_;
  size_t channels_sealed_ = 0;
  std::map<const Vm*, std::chrono::nanoseconds> spent_;
  std::chrono::nanoseconds charged_until_{};
};

}  // namespace

std::vector<const Vm*> sweep(const std::vector<Vm*>& vms, RunningTotals& totals) {
  std::vector<const Vm*> unsealed;
  if (vms.empty()) return unsealed;
  std::map<ino_t, Vm*> by_netns;
  for (Vm* vm : vms) by_netns.emplace(vm->netns.inode, vm);
  Sweep pass(totals);
  for (const Located& process : live_processes()) {
    const auto vm = by_netns.find(process.netns);
    if (vm != by_netns.end() && !pass.visit(*vm->second, Process(process.task)))
      unsealed.push_back(vm->second);
  }
  if (pass.channels_sealed() > 0) log::info("orphans_sealed", {{"channels", pass.channels_sealed()}});
  return unsealed;
}

}  // namespace nearwire::agent
