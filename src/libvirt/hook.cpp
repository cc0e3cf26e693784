// The next QEMU of a VM must have the last one's devices before it loads the VM.
//
// In a migration, libvirt runs `started` before the source sends anything, so the agent can plug them. In a
// restore it runs that only after the load. So `restore` puts them on QEMU's command line, and leaves a
// process behind to serve them.
#include <fcntl.h>
#include <sys/stat.h>
#include <syslog.h>

#include "agent/qemu/hardware.hpp"
#include "agent/qemu/ivshmem.hpp"
#include "agent/serial/slices.hpp"
#include "base/error.hpp"
#include "base/passing.hpp"
#include "libvirt/commands.hpp"
#include "libvirt/domain.hpp"

namespace nearwire::libvirt {
namespace {

namespace qemu = agent::qemu;
namespace serial = agent::serial;
using nlohmann::json;

constexpr unsigned kLongestStartSeconds = 300;

base::Descriptor listen_for_qemu(const std::string& path) {
  const base::UnixAddress address(path);
  base::Descriptor door(base::check(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot make a socket"));
  unlink(path.c_str());
  umask(S_IRWXG | S_IRWXO);
  base::check(bind(door.get(), address.get(), address.size()), "cannot make {}", path);
  struct stat folder {};
  base::check(stat(kSocketFolder, &folder), "cannot read {}", kSocketFolder);
  base::check(lchown(path.c_str(), folder.st_uid, folder.st_gid), "cannot give {} to QEMU", path);
  base::check(listen(door.get(), serial::kMostDevices), "cannot listen at {}", path);
  return door;
}

// QEMU connects for every device in turn, then takes each one's memory, and only then reads any bell.
void serve(int door, size_t devices, std::span<const base::Descriptor> bells) {
  std::vector<base::Descriptor> streams;
  while (streams.size() < devices) {
    const size_t bytes = streams.empty() ? getpagesize() : serial::kRegionBytes;
    streams.emplace_back(base::check(accept4(door, nullptr, nullptr, SOCK_CLOEXEC), "cannot hear QEMU"));
    qemu::send_memory(streams.back().get(), qemu::make_device_memory(bytes).get());
  }
  qemu::send_bells(streams.front().get(), serial::kInterruptDevice, bells);
}

void add_saved_devices(Domain& domain) {
  std::set<uint32_t> devices = domain.departure().at("regions");
  devices.insert(serial::kInterruptDevice);
  const Words ports = domain.root_ports();
  const std::string path = domain.socket("devices");
  const auto bells = qemu::make_bells(ports.size());
  domain.add_option("-object", qemu::bell_list_options(bells).dump());
  for (const uint32_t device : devices) {
    domain.add_option("-chardev", fmt::format("socket,id={},path={}", qemu::id_of(device), path));
    domain.add_option("-device", qemu::device_options(device, ports).dump());
  }
  const base::Descriptor door = listen_for_qemu(path);
  if (base::check(fork(), "cannot start a process") != 0) return;
  try {
    base::check(daemon(0, 0), "cannot leave libvirt's hook");  // libvirt waits for the end of its output
    alarm(kLongestStartSeconds);
    serve(door.get(), devices.size(), bells);
  } catch (const std::exception& error) {
    syslog(LOG_DAEMON | LOG_ERR, "nearwire: cannot restore %s: %s", domain.name().c_str(), error.what());
  }
  unlink(path.c_str());
  _exit(EXIT_SUCCESS);
}

void announce(const Domain& domain, const Agent& agent) {
  const json departure = domain.departure();
  if (!departure.is_null() && qemu::Hardware(domain.monitor(), [](const json&) {}).status().is_incoming()) {
    agent("expect", {{"name", domain.name()}, {"qemu", domain.monitor()}, {"departure", departure}});
    return;
  }
  // A failure would make libvirt end the VM.
  try {
    json request = domain.vm();
    if (domain.was_restored()) {
      qemu::comes_true([path = domain.socket("devices")] { return access(path.c_str(), F_OK) != 0; });
      request = departure.at("vm");
      request.update({{"restored", true}, {"departure", departure}});
    }
    request["qemu"] = domain.monitor();
    agent("add", request);
  } catch (const std::exception& error) {
    syslog(LOG_DAEMON | LOG_WARNING, "nearwire: %s stays on TCP: %s", domain.name().c_str(), error.what());
  }
}

}  // namespace

std::string hook(const std::string& operation, const std::string& xml, const Agent& agent) {
  Domain domain(xml);
  if (!domain.is_prepared()) return {};
  if (domain.is_copy()) {
    base::fail(
        "{0} is a copy of another domain: run `nearwire libvirt prepare {0} --apply --address ADDRESS`",
        domain.name());
  }
  if (operation == "started") announce(domain, agent);
  if (operation != "migrate" && operation != "restore") return {};
  domain.remove_device_options();
  if (operation == "restore" && !domain.departure().is_null()) add_saved_devices(domain);
  return domain.text();
}

}  // namespace nearwire::libvirt
