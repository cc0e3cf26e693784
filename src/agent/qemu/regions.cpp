#include "agent/qemu/regions.hpp"

#include "base/error.hpp"
#include "base/log.hpp"

namespace nearwire::agent::qemu {
namespace {

// With fewer slices to spare, two VMs get their next region.
constexpr uint32_t kSpareSlices = 4;

size_t free_devices(const Machine& machine) {
  return machine.hardware->root_ports().size() - 1 - machine.regions.size();
}

uint32_t take_device(Machine& machine) {
  uint32_t device = serial::kInterruptDevice + 1;
  while (!machine.regions.insert(device).second) ++device;
  return device;
}

// Calls `then` on the loop, if the job succeeds and the machine's stay lasts.
void change_devices(const std::shared_ptr<Machine>& machine, std::function<bool(Hardware&)> job,
                    std::function<void(Machine&, bool)> then) {
  machine->errands.add(
      [hardware = machine->hardware, job = std::move(job)] { return job(*hardware); },
      [machine, stay = machine->stay, then = std::move(then)](std::future<bool> result) {
        if (!machine->takes_regions || machine->stay != stay) return;
        try {
          then(*machine, result.get());
        } catch (const std::exception& error) {
          log::warning("devices_not_changed", {{"vm", machine->name()}, {"error", error.what()}});
        }
      });
}

void retire(Machine& machine, uint32_t device) {
  machine.retired.insert(device);
  machine.local->tell(serial::Retire{device});
}

// A paused VM is asked again, and answers when it resumes.
void unplug(const std::shared_ptr<Machine>& machine, uint32_t device) {
  change_devices(
      machine, [device](Hardware& own) { return own.unplug_region(device); },
      [device](Machine& own, bool is_gone) {
        is_gone ? void(own.regions.erase(device)) : retire(own, device);
      });
}

}  // namespace

void Regions::add(const std::shared_ptr<Machine>& machine) {
  machines_.emplace(machine->id, machine);
  machine->takes_regions = true;
  const std::vector<uint32_t>& ports = machine->hardware->root_ports();
  machine->local->tell(serial::Plugged{serial::kInterruptDevice, ports[serial::kInterruptDevice],
                                       serial::first_interrupt_of(ports.size())});
  for (const uint32_t device : machine->regions) retire(*machine, device);
}

void Regions::remove(Machine& machine) {
  if (!std::exchange(machine.takes_regions, false)) return;
  machine.retired.clear();
  std::erase_if(regions_, [&](const auto& entry) {
    const std::array vms{entry.first.first, entry.first.second};
    if (std::ranges::count(vms, machine.id) == 0) return false;
    for (const int end : {0, 1}) {
      by_device_.erase({vms[end], entry.second->devices[end]});
      if (vms[end] != machine.id) retire(*machines_.at(vms[end]), entry.second->devices[end]);
    }
    return true;
  });
  machines_.erase(VmId(machine.id));
}

bool Regions::prepare(std::array<VmId, 2> vms) {
  const TwoVms two = std::minmax(vms[0], vms[1]);
  if (!machines_.contains(two.first) || !machines_.contains(two.second)) return false;
  size_t available = 0;
  bool is_any_new = false;
  for (auto [each, end] = regions_.equal_range(two); each != end; ++each) {
    available += std::ranges::count_if(each->second->slices, &Slice::is_available);
    is_any_new |= each->second->channels + kSpareSlices <= serial::kSlices;
  }
  // Two VMs leave each other as many devices as they hold, for other peers.
  const size_t needed = two.first == two.second ? 2 : regions_.count(two) + 1;
  if (available < kSpareSlices && !is_any_new &&
      std::ranges::all_of(vms, [&](VmId vm) { return free_devices(*machines_.at(vm)) >= needed; })) {
    plug(two);
  }
  return available > 0;
}

void Regions::plug(const TwoVms& vms) try {
  const std::shared_ptr<Region> region = regions_.emplace(vms, std::make_shared<Region>())->second;
  const std::array machines{machines_.at(vms.first), machines_.at(vms.second)};
  for (const int end : {0, 1}) region->devices[end] = take_device(*machines[end]);
  for (const int end : {0, 1}) {
    const uint32_t device = region->devices[end];
    by_device_[{machines[end]->id, device}] = {region.get(), end};
    change_devices(
        machines[end],
        [region, end, device, peer = machines[1 - end]->hardware](Hardware& own) {
          own.plug_region(device, region->memory.get(), peer->bells_of(region->devices[1 - end]));
          return true;
        },
        [this, region, device](Machine& machine, bool /*is_plugged*/) {
          if (const auto live = by_device_.find({machine.id, device});
              live != by_device_.end() && live->second.first == region.get())
            machine.local->tell(serial::Plugged{device, machine.hardware->root_ports()[device], 0});
        });
  }
} catch (const std::system_error& error) {
  log::warning("region_not_made", {{"error", error.what()}});
}

std::shared_ptr<ChannelFile> Regions::take(uint64_t channel, std::array<VmId, 2> vms) {
  for (auto [each, last] = regions_.equal_range(std::minmax(vms[0], vms[1])); each != last; ++each) {
    Region& region = *each->second;
    Slice* const slice = std::ranges::find_if(region.slices, &Slice::is_available);
    if (slice == region.slices.end()) continue;
    const uint32_t index = slice - region.slices.begin();
    base::check(fallocate(region.memory.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                          index * serial::kSliceBytes, serial::kSliceBytes),
                "cannot clear a slice");
    auto file = serial::map_slice(region.memory.get(), index * serial::kSliceBytes);
    *slice = {{false, false}, file};
    ++region.channels;
    for (const uint32_t side : {0U, 1U}) {
      const uint32_t end = vms[0] <= vms[1] ? side : 1 - side;
      machines_.at(vms[side])->local->assign({channel, side, region.devices[end], index}, file->memory());
    }
    return file;
  }
  base::fail("no slice is free");
}

void Regions::hear(const serial::SliceFree& message, const std::shared_ptr<Machine>& machine) {
  const auto found = by_device_.find({machine->id, message.device});
  if (found == by_device_.end() || message.slice >= serial::kSlices) return;
  const auto [region, end] = found->second;
  region->slices[message.slice].is_free[end] = true;
}

void Regions::hear(const serial::Drained& message, const std::shared_ptr<Machine>& machine) {
  if (machine->retired.erase(message.device) > 0) unplug(machine, message.device);
}

}  // namespace nearwire::agent::qemu
