// The ivshmem devices, as a VM meets them. Every call here may wait, and throws an error that names its
// cause.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/descriptor.hpp"

namespace nearwire::agent::inside {

// As in memmap=4G%512G+0xefffffff.
inline constexpr uint64_t kReservedRange = uint64_t{512} << 30;

// The one device whose interrupts the VM takes. No other is bound to VFIO, whose close takes a device's
// memory away.
class Interrupts {
 public:
  Interrupts(uint32_t root_port, uint32_t count);

  // A new eventfd that the interrupt signals from now on. Like any bell, it is always readable.
  [[nodiscard]] base::Descriptor make_bell(uint32_t interrupt) const;

 private:
  std::filesystem::path folder_;
  base::Descriptor container_;
  base::Descriptor group_;
  base::Descriptor device_;
};

// A region's device, which has no driver. Its memory is moved into the range that the kernel's command line
// has reserved, since only there can it be mapped write-back and in parts.
class RegionDevice {
 public:
  RegionDevice(uint32_t root_port, uint32_t number);

  [[nodiscard]] uint64_t address() const { return address_; }
  // One page, whose doorbell reaches the other VM's interrupts for this region and no others.
  [[nodiscard]] base::Descriptor open_registers() const;

 private:
  std::filesystem::path folder_;
  uint64_t address_;
};

}  // namespace nearwire::agent::inside
