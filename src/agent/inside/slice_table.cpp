#include "agent/inside/slice_table.hpp"

#include <sys/file.h>

#include <sstream>

#include "base/error.hpp"
#include "base/log.hpp"

namespace nearwire::agent::inside {
namespace {

constexpr size_t kMostStuckDestructions = 64;
constexpr std::chrono::milliseconds kFirstLook{10};
constexpr std::chrono::milliseconds kLastLook{1000};

// A process may give its lock up early. It then loses the memory, which harms nobody else.
bool is_unused(const SliceTable::Slice& slice) {
  return slice.file.use_count() == 1 && flock(slice.own.get(), LOCK_EX | LOCK_NB) == 0;
}

bool succeeds(const char* event, const std::function<void()>& step) try {
  return step(), true;
} catch (const std::exception& error) {
  return log::warning(event, {{"error", error.what()}}), false;
}

}  // namespace

SliceTable::Slice::Slice(const RegionDevice& region, const Interrupts& interrupts,
                         const serial::SliceFree& where)
    : place(where),
      dax(region.address() + place.slice * serial::kSliceBytes),
      own(dax.open()),
      file(serial::map_slice(own.get(), 0)) {
  const auto enclose = [this](base::Descriptor one) {
    enclosures.push_back(std::make_shared<base::Descriptor>(std::move(one)));
  };
  enclose(dax.open());
  enclose(interrupts.make_bell(serial::first_interrupt_of(place.device) + place.slice));
  enclose(region.open_registers());
  // It lasts for as long as anyone has that descriptor, or a mapping made with it.
  base::check(flock(enclosures.front()->get(), LOCK_SH), "cannot lock a slice");
}

SliceTable::Slice::Slice(const std::string& name, uint64_t address)
    : place{static_cast<uint32_t>((address - kReservedRange) / serial::kRegionBytes),
            static_cast<uint32_t>(address / serial::kSliceBytes % serial::kSlices)},
      dax(name),
      own(dax.open()),
      file(serial::map_slice(own.get(), 0)) {}

SliceTable::SliceTable(asio::io_context& loop, const std::filesystem::path& file,
                       std::function<void(const serial::ToHost&)> tell_host)
    : tell_host_(std::move(tell_host)),
      holders_(file),
      making_(loop),
      destroying_(loop, kMostStuckDestructions),
      timer_(loop) {
  for (const auto& [name, address] : DaxDevice::existing()) {
    if (address == 0) {
      const DaxDevice unfinished(name);
      continue;
    }
    Slice& slice = *ended_.emplace_back(std::make_unique<Slice>(name, address));
    if (const auto noted = holders_.rows().find(name); noted != holders_.rows().end())
      std::istringstream(noted->second) >> slice.pid >> slice.side;
    ++regions_.try_emplace(slice.place.device, Region{0, true, {}}).first->second.slices;
  }
  collect_after(kFirstLook);
}

void SliceTable::note_holder(Slice& slice, pid_t pid) {
  slice.pid = pid;
  holders_.put(slice.dax.name(), fmt::format("{} {}", pid, slice.side));
}

void SliceTable::add(const serial::Plugged& message) {
  if (regions_.contains(message.device)) return void(postponed_[message.device] = message);
  auto job = [devices = devices_, message] {
    if (message.device == serial::kInterruptDevice) {
      // Anew for each host, since QEMU connects the interrupts to KVM only as they are enabled.
      devices->interrupts.emplace(message.root_port, message.interrupts);
    } else {
      devices->regions.erase(message.device);
      devices->regions.try_emplace(message.device, message.root_port, message.device);
    }
  };
  making_.add([job] { succeeds("device_not_usable", job); });
  if (message.device == serial::kInterruptDevice) return;
  regions_.try_emplace(message.device);
  for (uint32_t slice = 0; slice < serial::kSlices; ++slice) make({message.device, slice});
}

void SliceTable::make(const serial::SliceFree& place) {
  auto job = [devices = devices_, place] {
    const auto region = devices->regions.find(place.device);
    const bool is_usable = devices->interrupts && region != devices->regions.end();
    return is_usable ? std::make_unique<Slice>(region->second, *devices->interrupts, place) : nullptr;
  };
  making_.add(std::move(job), [this, place](std::future<std::unique_ptr<Slice>> made) {
    std::unique_ptr<Slice> slice;
    succeeds("slice_not_made", [&] { slice = made.get(); });
    if (!slice) return count_out(place.device);
    Region& region = regions_.at(place.device);
    if (region.is_retired) return destroy(std::move(slice));
    region.free[place.slice] = std::move(slice);
    tell_host_(place);
  });
}

void SliceTable::assign(const serial::Assign& message) {
  auto& free = regions_.at(message.device).free;
  assigned_.emplace(message.channel, std::move(free.at(message.slice)))->second->side = message.side;
  free.erase(message.slice);
}

SliceTable::Slice& SliceTable::of(uint64_t channel, std::optional<uint32_t> side) const {
  for (auto [each, end] = assigned_.equal_range(channel); each != end; ++each) {
    if (!side || each->second->side == *side) return *each->second;
  }
  base::fail("channel {} has no slice", channel);
}

std::vector<DeviceChannel> SliceTable::granted() const {
  std::vector<DeviceChannel> all;
  const auto add = [&all](const Slice& slice) {
    if (slice.pid != 0) all.push_back({slice.file, slice.pid, slice.side});
  };
  for (const auto& [channel, slice] : assigned_) add(*slice);
  for (const auto& slice : ended_) add(*slice);
  return all;
}

void SliceTable::end(uint64_t channel) {
  while (auto entry = assigned_.extract(channel)) {
    entry.mapped()->enclosures.clear();
    ended_.push_back(std::move(entry.mapped()));
    if (ended_.size() == 1 || timer_.expiry() > Clock::now() + kFirstLook) collect_after(kFirstLook);
  }
}

void SliceTable::collect_after(Clock::duration delay) {
  timer_.expires_after(delay);
  timer_.async_wait([this, delay](std::error_code cancelled) {
    if (cancelled) return;
    for (auto& slice : ended_) {
      if (is_unused(*slice)) destroy(std::move(slice));
    }
    std::erase(ended_, nullptr);
    if (!ended_.empty()) collect_after(std::min<Clock::duration>(2 * delay, kLastLook));
  });
}

void SliceTable::destroy(std::unique_ptr<Slice> slice) {
  const serial::SliceFree place = slice->place;
  holders_.put(slice->dax.name(), "");
  destroying_.add([slice = std::move(slice)] { slice->dax.destroy(); },
                  [this, place](std::future<void> destroyed) {
                    const bool is_gone = succeeds("slice_not_destroyed", [&] { destroyed.get(); });
                    is_gone && !regions_.at(place.device).is_retired ? make(place) : count_out(place.device);
                  });
}

void SliceTable::count_out(uint32_t device) {
  Region& region = regions_.at(device);
  --region.slices;
  if (region.is_retired) drain(device);
}

void SliceTable::retire(uint32_t device) {
  postponed_.erase(device);
  awaited_.insert(device);
  drain(device);
}

void SliceTable::drain(uint32_t device) {
  if (const auto found = regions_.find(device); found != regions_.end()) {
    Region& region = found->second;
    region.is_retired = true;
    for (auto& [index, slice] : std::exchange(region.free, {})) destroy(std::move(slice));
    if (region.slices > 0) return;
    regions_.erase(found);
  }
  if (awaited_.erase(device) > 0) tell_host_(serial::Drained{device});
  if (const auto next = postponed_.extract(device)) add(next.mapped());
}

void SliceTable::retire_all() {
  postponed_.clear();
  awaited_.clear();
  for (auto next = regions_.begin(); next != regions_.end();) drain((next++)->first);
}

}  // namespace nearwire::agent::inside
