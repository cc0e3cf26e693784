#pragma once

#include "agent/broker/channel_supplier.hpp"
#include "agent/qemu/machine.hpp"

namespace nearwire::agent::qemu {

// The regions of the machines that are here (serial/slices.hpp). Two VMs get one when they first need a
// channel. A VM whose processes talk to each other gets both ends of one.
class Regions : public ChannelSupplier {
 public:
  // The machine has arrived. The regions that it has brought along are private copies, and are never used
  // again.
  void add(const std::shared_ptr<Machine>& machine);
  // Retires all of its regions, and frees no page of them: QEMU may have yet to copy their unread bytes.
  void remove(Machine& machine);

  bool prepare(std::array<VmId, 2> vms) override;
  std::shared_ptr<ChannelFile> take(uint64_t channel, std::array<VmId, 2> vms) override;

  void hear(const serial::SliceFree& message, const std::shared_ptr<Machine>& machine);
  static void hear(const serial::Drained& message, const std::shared_ptr<Machine>& machine);

 private:
  using TwoVms = std::pair<VmId, VmId>;  // the lower first. The arrays below are in the same order
  struct Slice {
    std::array<bool, 2> is_free{};
    std::weak_ptr<ChannelFile> file;

    // Neither VM's processes can reach it, and the broker has let go too.
    [[nodiscard]] bool is_available() const { return is_free[0] && is_free[1] && file.expired(); }
  };
  struct Region {
    base::Descriptor memory = make_device_memory(serial::kRegionBytes);
    std::array<uint32_t, 2> devices{};
    std::array<Slice, serial::kSlices> slices;
    uint32_t channels = 0;  // that it has ever had
  };

  void plug(const TwoVms& vms);

  std::map<VmId, std::shared_ptr<Machine>> machines_;
  std::multimap<TwoVms, std::shared_ptr<Region>> regions_;
  std::map<std::pair<VmId, uint32_t>, std::pair<Region*, int>> by_device_;  // with the index of that end
};

}  // namespace nearwire::agent::qemu
