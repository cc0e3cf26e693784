#pragma once

#include <asio/steady_timer.hpp>
#include <map>

#include "agent/channels/device_channel.hpp"
#include "agent/common/errands.hpp"
#include "agent/inside/dax.hpp"
#include "agent/inside/pci.hpp"
#include "agent/serial/messages.hpp"
#include "base/table.hpp"

namespace nearwire::agent::inside {

// The slices of this VM's regions. Each is made, reported free, assigned to one side of one channel, and
// destroyed once the channel has ended and no process has it. Then it is made anew, unless its region is
// retired.
class SliceTable {
 public:
  struct Slice {
    Slice(const RegionDevice& region, const Interrupts& interrupts, const serial::SliceFree& where);
    // One that an earlier agent has made.
    Slice(const std::string& name, uint64_t address);

    serial::SliceFree place;
    DaxDevice dax;
    base::Descriptor own;
    std::shared_ptr<ChannelFile> file;
    Enclosures enclosures;  // of its Grant, until that is sent
    uint32_t side = 0;
    pid_t pid = 0;  // that it was granted to
  };
  using Assigned = std::multimap<uint64_t, std::unique_ptr<Slice>>;  // by channel

  // The slices of an earlier agent count as ended. `file` is where each agent notes whom they went to.
  SliceTable(asio::io_context& loop, const std::filesystem::path& file,
             std::function<void(const serial::ToHost&)> tell_host);

  void add(const serial::Plugged& message);
  void assign(const serial::Assign& message);
  void note_holder(Slice& slice, pid_t pid);
  void end(uint64_t channel);
  // Reports Drained once none of its slices is left.
  void retire(uint32_t device);
  // For when the host has gone. It reports nothing until the next one asks.
  void retire_all();

  [[nodiscard]] const Assigned& assigned() const { return assigned_; }
  // All that a process may still have.
  [[nodiscard]] std::vector<DeviceChannel> granted() const;
  // Throws if it is not assigned.
  [[nodiscard]] Slice& of(uint64_t channel, std::optional<uint32_t> side = {}) const;

 private:
  struct Region {
    uint32_t slices = serial::kSlices;  // that exist, or are being made or destroyed
    bool is_retired = false;
    std::map<uint32_t, std::unique_ptr<Slice>> free;
  };
  // Only the jobs of `making_` touch these.
  struct Devices {
    std::optional<Interrupts> interrupts;
    std::map<uint32_t, RegionDevice> regions;
  };

  void make(const serial::SliceFree& place);
  void destroy(std::unique_ptr<Slice> slice);
  void drain(uint32_t device);
  void count_out(uint32_t device);
  void collect_after(Clock::duration delay);

  std::function<void(const serial::ToHost&)> tell_host_;
  base::Table holders_;  // a pid and a side, by the name of the dax device
  Errands making_;
  Errands destroying_;  // apart, since a process can hold one up
  std::shared_ptr<Devices> devices_ = std::make_shared<Devices>();
  std::map<uint32_t, Region> regions_;  // by device
  std::set<uint32_t> awaited_;          // the devices that this host has retired
  // Regions whose device's last one was unplugged too soon. That one's slices still have their addresses.
  std::map<uint32_t, serial::Plugged> postponed_;
  Assigned assigned_;
  std::vector<std::unique_ptr<Slice>> ended_;
  asio::steady_timer timer_;
};

}  // namespace nearwire::agent::inside
