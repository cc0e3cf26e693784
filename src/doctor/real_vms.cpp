#include "doctor/real_vms.hpp"

#include <cpuid.h>

#include <bit>
#include <fstream>
#include <sstream>

#include "agent/inside/pci.hpp"
#include "agent/processes/process.hpp"
#include "agent/serial/messages.hpp"
#include "base/error.hpp"
#include "control/client.hpp"
#include "libvirt/host.hpp"

namespace nearwire::doctor {
namespace {

namespace fs = std::filesystem;
using agent::inside::kReservedRange;
using nlohmann::json;

constexpr char kReservation[] = "memmap=4G%512G+0xefffffff";

// False if it cannot be read.
bool has_text(const fs::path& file, std::string_view text) {
  std::ostringstream all;
  all << std::ifstream(file).rdbuf();
  return all.view().find(text) != std::string_view::npos;
}

bool any_in(const char* folder, const std::function<bool(const fs::path&)>& is_wanted) {
  std::error_code missing;
  return std::ranges::any_of(fs::directory_iterator(folder, missing), is_wanted);
}

bool has_port() {
  return any_in("/sys/class/virtio-ports",
                [](const fs::path& port) { return has_text(port / "name", agent::serial::kPortName); });
}

std::string check_port() {
  if (!has_port()) base::fail("this VM has no virtio-serial port named {}", agent::serial::kPortName);
  return agent::serial::kPortName;
}

std::string check_all(const char* owner, std::vector<std::string> wanted,
                      const std::function<bool(const std::string&)>& is_there) {
  const std::string all = fmt::format("{}", fmt::join(wanted, " "));
  std::erase_if(wanted, is_there);
  if (!wanted.empty()) base::fail("{} lacks {}", owner, fmt::join(wanted, " "));
  return "has " + all;
}

std::string check_boot_options() {
  return check_all("the kernel's command line",
                   {"intel_iommu=on", "iommu=pt", kReservation, "dax_hmem.region_idle=1"},
                   [](const std::string& option) {
                     return has_text("/proc/cmdline", option) ||
                            (option.starts_with("dax_hmem.") &&
                             has_text("/sys/module/dax_hmem/parameters/region_idle", "Y"));
                   });
}

std::string check_modules() {
  return check_all("the kernel", {"vfio_pci", "vfio_iommu_type1", "dax_hmem", "device_dax"},
                   [](const std::string& module) { return fs::exists("/sys/module/" + module); });
}

std::string check_iommu() {
  if (!fs::exists("/sys/firmware/acpi/tables/DMAR")) base::fail("this VM has no intel-iommu");
  if (!has_text("/proc/interrupts", " IR-")) base::fail("the IOMMU does not remap interrupts");
  return "it remaps interrupts";
}

std::string check_address_bits() {
  constexpr unsigned kAddressSizes = 0x80000008;
  constexpr unsigned kNeeded = std::bit_width(kReservedRange);
  unsigned sizes = 0;
  unsigned other = 0;
  __get_cpuid(kAddressSizes, &sizes, &other, &other, &other);
  const unsigned bits = sizes & 0xff;
  if (bits < kNeeded)
    base::fail("physical addresses have {} bits, and shared memory needs {}", bits, kNeeded);
  return fmt::format("physical addresses have {} bits", bits);
}

std::string check_lockdown() {
  for (const char* mode : {"[integrity]", "[confidentiality]"}) {
    if (has_text("/sys/kernel/security/lockdown", mode))
      base::fail("the kernel is locked down, so no program may map a PCI device");
  }
  return "the kernel is not locked down";
}

std::string check_inner_agent() {
  constexpr std::string_view kWords("\0agent\0inside\0", 14);
  for (const agent::Located& each : agent::live_processes()) {
    if (agent::Process(each.task).read("cmdline").find(kWords) != std::string::npos) return "running";
  }
  base::fail("`nearwire agent inside` is not running");
}

std::string check_interrupts() {
  const auto is_ivshmem = [](const fs::path& device) {
    return has_text(device / "uevent", "PCI_ID=1AF4:1110");
  };
  if (!any_in("/sys/bus/pci/devices", is_ivshmem)) base::fail("the host's agent has not added this VM");
  return "its agent has given this VM a device for interrupts";
}

// The agents' descriptions, by name.
std::map<std::string, json> machines_of(const std::vector<fs::path>& folders) {
  std::map<std::string, json> machines;
  for (const fs::path& folder : folders) {
    try {
      const auto agent = control::Client::if_running(folder);
      for (const json status = agent.status(); const json& vm : status.at("vms")) {
        if (vm.value("netns", "").empty())
          machines[vm.at("name")] = agent.call("machine", {{"name", vm.at("name")}});
      }
    } catch (const std::exception&) {
      continue;  // another check reports a missing agent
    }
  }
  return machines;
}

std::string check_machines(const std::map<std::string, json>& machines) {
  std::vector<std::string> faults;
  for (const auto& [name, machine] : machines) {
    if (machine.at("stage") == "departed") {
      faults.push_back(
          fmt::format("{0} has departed: unless it is moving, run nearwire vm arrive {0}", name));
    } else if (machine.at("stage") == "here" && machine.at("has_agent") == false) {
      faults.push_back(
          fmt::format("no agent of this release answers in {}: run nearwire doctor there", name));
    }
  }
  if (!faults.empty()) base::fail("{}", fmt::join(faults, "; "));
  return fmt::format("{} under QEMU", machines.size());
}

}  // namespace

bool is_meant_as_guest() {
  return has_port() || has_text("/proc/cmdline", kReservation);
}

std::vector<Check> checks_of_guest() {
  using enum Outcome;
  constexpr const char* kPrepare =
      "Run nearwire libvirt prepare on the host, then shut this VM down and start it. For plain QEMU, see "
      "real-vms.md.";
  return {
      {"port", kFailed, false, check_port, kPrepare},
      {"iommu", kFailed, true, check_iommu, kPrepare},
      {"boot-options", kFailed, false, check_boot_options,
       "Link /usr/share/nearwire/nearwire-guest.cfg into /etc/default/grub.d, run update-grub and reboot."},
      {"modules", kFailed, false, check_modules,
       "Run modprobe -a with those names. Debian's linux-image-amd64 has them all."},
      {"processor", kFailed, false, check_address_bits, "Give the VM a processor with phys-bits=40 or more."},
      {"lockdown", kFailed, false, check_lockdown, "Boot this VM without Secure Boot and without lockdown=."},
      {"agent", kWarning, false, check_inner_agent,
       "Run systemctl start nearwire-inside. Until then all connections use TCP."},
      {"host", kWarning, false, check_interrupts, "Run nearwire doctor on the host."},
  };
}

std::vector<Check> checks_of_real_vms(const std::vector<fs::path>& state_folders) {
  using enum Outcome;
  constexpr const char* kOnTcp = "Until then their connections use TCP.";
  std::vector<Check> checks;
  if (geteuid() != 0) return checks;
  const auto machines = machines_of(state_folders);
  if (!machines.empty())
    checks.push_back({"real-vms", kWarning, true, [=] { return check_machines(machines); }, kOnTcp});
  libvirt::Words prepared;
  try {
    prepared = libvirt::prepared_domains();
  } catch (const std::runtime_error& error) {
    checks.push_back({"libvirt-domains", kWarning, true, [error]() -> std::string { throw error; },
                      "This matters only if its domains use Nearwire."});
  }
  if (prepared.empty()) return checks;
  std::set<std::string> known;
  for (const auto& [name, machine] : machines) known.insert(name);
  checks.insert(
      checks.end(),
      {{"libvirt-hook", kFailed, true, libvirt::check_hook,
        "Until then no domain is added as it starts, and none that has Nearwire can move here."},
       {"libvirt-security", kWarning, true, libvirt::check_confinement,
        "A prepared domain may fail to start."},
       {"libvirt-domains", kWarning, true, [=] { return libvirt::check_domains(prepared, known); }, kOnTcp}});
  return checks;
}

}  // namespace nearwire::doctor
