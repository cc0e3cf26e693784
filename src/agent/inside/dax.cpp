#include "agent/inside/dax.hpp"

#include <fcntl.h>

#include "agent/inside/pci.hpp"
#include "agent/serial/slices.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"

namespace nearwire::agent::inside {
namespace {

namespace fs = std::filesystem;

constexpr char kDevices[] = "/sys/bus/dax/devices";

fs::path find_reserved_range() {
  for (const auto& device : fs::directory_iterator("/sys/devices/platform")) {
    if (device.path().filename().native().starts_with("hmem.") && fs::exists(device.path() / "dax_region"))
      return device.path() / "dax_region";
  }
  base::fail("the kernel needs the module dax_hmem, and memmap=4G%512G+0xefffffff dax_hmem.region_idle=1");
}

}  // namespace

// It never takes the range's first device, which cannot be deleted. A device that is bound again would serve
// its old descriptors too.
DaxDevice::DaxDevice() : range_(find_reserved_range()) {
  base::write_file(range_ / "create", "1");
  name_ = base::read_file(range_ / "create");
  std::erase(name_, '\n');
}

DaxDevice::DaxDevice(uint64_t address) : DaxDevice() {
  set("align", "4096");
  set("mapping", fmt::format("{:#x}-{:#x}", address, address + serial::kSliceBytes - 1));
  base::write_file("/sys/bus/dax/drivers/device_dax/bind", name_);
  is_bound_ = true;
}

DaxDevice::DaxDevice(std::string name)
    : range_(find_reserved_range()),
      name_(std::move(name)),
      is_bound_(fs::exists(fs::path(kDevices) / name_ / "driver")) {}

std::map<std::string, uint64_t> DaxDevice::existing() {
  std::map<std::string, uint64_t> found;
  std::error_code no_bus;
  for (const fs::path& device : fs::directory_iterator(kDevices, no_bus)) {
    const std::string name = device.filename();
    if (name.ends_with(".0") || !fs::canonical(device).parent_path().filename().native().starts_with("hmem."))
      continue;
    // With no memory, it shows the start of its range.
    const uint64_t address = std::stoull(base::read_file(device / "resource"), nullptr, 0);
    if (address - kReservedRange < serial::kMostDevices * serial::kRegionBytes)
      found[name] = fs::exists(device / "driver") ? address : 0;
  }
  return found;
}

DaxDevice::~DaxDevice() {
  try {
    if (!name_.empty()) destroy();
  } catch (const std::exception& error) {
    log::warning("slice_not_destroyed", {{"error", error.what()}});
  }
}

void DaxDevice::set(const char* attribute, const std::string& value) const {
  base::write_file(fs::path(kDevices) / name_ / attribute, value);
}

base::Descriptor DaxDevice::open() const {
  return base::open_file("/dev/" + name_, O_RDWR);
}

void DaxDevice::destroy() {
  if (is_bound_) base::write_file("/sys/bus/dax/drivers/device_dax/unbind", name_);
  is_bound_ = false;
  set("size", "0");
  base::write_file(range_ / "delete", name_);
  name_.clear();
}

}  // namespace nearwire::agent::inside
