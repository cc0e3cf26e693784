#include "agent/inside/pci.hpp"

#include <fcntl.h>
#include <linux/pci.h>
#include <linux/vfio.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <cstring>
#include <thread>
#include <vector>

#include "agent/serial/slices.hpp"
#include "base/error.hpp"
#include "base/files.hpp"

namespace nearwire::agent::inside {
namespace {

namespace fs = std::filesystem;

static_assert(serial::kMostDevices * serial::kRegionBytes <= uint64_t{4} << 30);

// A device's configuration space.
class Config {
 public:
  explicit Config(const fs::path& folder) : path_(folder / "config"), file_(base::open_file(path_, O_RDWR)) {}

  template <typename Word>
  [[nodiscard]] Word get(off_t offset) const {
    Word word{};
    base::check(pread(file_.get(), &word, sizeof word, offset), "cannot read {}", path_.native());
    return word;
  }
  template <typename Word>
  void set(off_t offset, Word word) const {
    base::check(pwrite(file_.get(), &word, sizeof word, offset), "cannot write {}", path_.native());
  }

 private:
  fs::path path_;
  base::Descriptor file_;
};

template <typename Condition>
void await(Condition is_true, const std::string& what) {
  constexpr int kLooks = 6000;
  for (int looks = 0; !is_true(); ++looks) {
    if (looks == kLooks) base::fail("waited in vain for {}", what);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

// The kernel makes `resource0` once it has given the device its addresses.
fs::path await_device(uint32_t root_port) {
  const fs::path port =
      fmt::format("/sys/bus/pci/devices/0000:00:{:02x}.{}", PCI_SLOT(root_port), PCI_FUNC(root_port));
  fs::path folder = port / fmt::format("0000:{:02x}:00.0", Config(port).get<uint8_t>(PCI_SECONDARY_BUS));
  await([&] { return fs::exists(folder / "resource0"); }, folder);
  return folder;
}

void set_bells(int device, uint32_t first, std::vector<int32_t> bells) {
  const auto count = static_cast<uint32_t>(bells.size());
  bells.insert(bells.begin(), sizeof(vfio_irq_set) / sizeof(int32_t), 0);
  auto& request = *reinterpret_cast<vfio_irq_set*>(bells.data());
  request.argsz = bells.size() * sizeof(int32_t);
  request.flags = VFIO_IRQ_SET_DATA_EVENTFD | VFIO_IRQ_SET_ACTION_TRIGGER;
  request.index = VFIO_PCI_MSIX_IRQ_INDEX;
  request.start = first;
  request.count = count;
  // A positive result is the smaller number that the kernel could have given.
  const int result =
      base::check(ioctl(device, VFIO_DEVICE_SET_IRQS, &request), "cannot take {} interrupts", count);
  if (result > 0) base::fail("the kernel has {} interrupts to spare, and not {}", result, count);
}

}  // namespace

Interrupts::Interrupts(uint32_t root_port, uint32_t count) : folder_(await_device(root_port)) {
  const std::string name = folder_.filename();
  if (!fs::exists(folder_ / "iommu_group")) base::fail("the VM needs an IOMMU, and intel_iommu=on");
  container_ = base::open_file("/dev/vfio/vfio", O_RDWR);
  base::write_file(folder_ / "driver_override", "vfio-pci");
  // A device that has only just come is not probed yet.
  await(
      [&] { return base::write_file("/sys/bus/pci/drivers_probe", name), fs::exists(folder_ / "vfio-dev"); },
      "the module vfio-pci to take " + name);
  base::read_file(folder_ / "driver_override");  // takes the device's lock, and so waits for the probe's end
  group_ = base::open_file("/dev/vfio" / fs::read_symlink(folder_ / "iommu_group").filename(), O_RDWR);
  const int container = container_.get();
  base::check(ioctl(group_.get(), VFIO_GROUP_SET_CONTAINER, &container), "cannot use the group of {}", name);
  base::check(ioctl(container, VFIO_SET_IOMMU, VFIO_TYPE1_IOMMU), "cannot use the IOMMU for {}", name);
  device_.reset(
      base::check(ioctl(group_.get(), VFIO_GROUP_GET_DEVICE_FD, name.c_str()), "cannot open {}", name));
  constexpr off_t kConfig = off_t{VFIO_PCI_CONFIG_REGION_INDEX} << 40;
  constexpr uint16_t kCommand = PCI_COMMAND_MEMORY | PCI_COMMAND_MASTER;
  base::check(pwrite(device_.get(), &kCommand, sizeof kCommand, kConfig + PCI_COMMAND), "cannot enable {}",
              name);
  set_bells(device_.get(), 0, std::vector<int32_t>(count, -1));
}

base::Descriptor Interrupts::make_bell(uint32_t interrupt) const {
  base::Descriptor bell(base::check(eventfd(1, EFD_NONBLOCK | EFD_CLOEXEC), "cannot make a bell"));
  set_bells(device_.get(), interrupt, {bell.get()});
  return bell;
}

RegionDevice::RegionDevice(uint32_t root_port, uint32_t number)
    : folder_(await_device(root_port)), address_(kReservedRange + number * serial::kRegionBytes) {
  base::write_file(folder_ / "enable", "1");
  const Config own(folder_);
  const Config port(folder_.parent_path());
  const uint64_t last = address_ + serial::kRegionBytes - 1;
  const auto command = own.get<uint16_t>(PCI_COMMAND);
  own.set<uint16_t>(PCI_COMMAND, command & ~PCI_COMMAND_MEMORY);
  own.set<uint64_t>(PCI_BASE_ADDRESS_2, address_);
  // In this order, the port never claims the addresses between its old range and its new one.
  port.set<uint32_t>(PCI_PREF_BASE_UPPER32, address_ >> 32);
  port.set<uint16_t>(PCI_PREF_MEMORY_BASE, address_ >> 16 & PCI_PREF_RANGE_MASK);
  port.set<uint16_t>(PCI_PREF_MEMORY_LIMIT, last >> 16 & PCI_PREF_RANGE_MASK);
  port.set<uint32_t>(PCI_PREF_LIMIT_UPPER32, last >> 32);
  own.set<uint16_t>(PCI_COMMAND, command);
}

base::Descriptor RegionDevice::open_registers() const {
  return base::open_file(folder_ / "resource0", O_RDWR);
}

}  // namespace nearwire::agent::inside
