#include "agent/qemu/hardware.hpp"

#include "agent/processes/process.hpp"
#include "agent/qemu/ivshmem.hpp"
#include "agent/serial/messages.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/passing.hpp"
#include "protocol/channel/host.hpp"

namespace nearwire::agent::qemu {
namespace {

using nlohmann::json;

constexpr size_t kPage = 4096;
constexpr char kAsksBeforeLastStep[] = "pause-before-switchover";
constexpr char kBeforeLastStep[] = "pre-switchover";
constexpr char kSnapshotBlocker[] = "nearwire-needs-disk-only";

// It is its own extent. With none, QEMU aborts when it is asked to list its images.
constexpr char kImage[] = R"(# Disk DescriptorFile
version=1
CID=1
parentCID=ffffffff
createType="monolithicFlat"
RW 1 FLAT "{}" 0
)";

bool has_image(Monitor& monitor, const char* name) {
  const json images = monitor.execute("query-named-block-nodes", {{"flat", true}});
  return std::ranges::any_of(images, [&](const json& image) { return image.at("node-name") == name; });
}

void close_image(Monitor& monitor, const char* name) {
  if (has_image(monitor, name)) monitor.execute("blockdev-del", {{"node-name", name}});
}

// QEMU can open the file by the path that `use` gets, until that returns.
void lend_file(Monitor& monitor, int file, const std::function<void(const std::string& path)>& use) {
  const int set = monitor.execute("add-fd", json::object(), file).at("fdset-id");
  std::exception_ptr error;
  try {
    use(fmt::format("/dev/fdset/{}", set));
  } catch (const std::exception&) {
    error = std::current_exception();
  }
  monitor.execute("remove-fd", {{"fdset-id", set}});
  if (error) std::rethrow_exception(error);
}

void set_capability(Monitor& monitor, const char* name, bool state) {
  const json capability{{"capability", name}, {"state", state}};
  monitor.execute("migrate-set-capabilities", {{"capabilities", json::array({capability})}});
}

}  // namespace

base::Descriptor make_device_memory(size_t bytes) {
  base::Descriptor memory(
      base::check(memfd_create("nearwire-region", MFD_CLOEXEC | MFD_ALLOW_SEALING), "cannot make a region"));
  base::check(ftruncate(memory.get(), bytes), "cannot size a region");
  base::check(fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL),
              "cannot seal a region");
  return memory;
}

Hardware::Hardware(const std::string& monitor, Monitor::Listener listener)
    : monitor_(monitor, std::move(listener)) {
  std::map<uint32_t, std::string> ports;
  for (const auto& [id, type] : devices()) {
    if (type == "child<pcie-root-port>" && id.find(kRootPortMark) != std::string::npos)
      ports.emplace(property(id, "addr"), id);
    if (type == "child<virtserialport>" && property(id, "name") == serial::kPortName) find_port(id);
  }
  if (port_id_.empty())
    base::fail("the VM needs a virtserialport with an id, and name={}", serial::kPortName);
  if (ports.size() < 2 || ports.size() > serial::kMostDevices) {
    base::fail("the VM needs from 2 to {} of pcie-root-port with {} in their ids, and has {}",
               serial::kMostDevices, kRootPortMark, ports.size());
  }
  for (const auto& [address, id] : ports) {
    root_ports_.push_back(address);
    buses_.push_back(id);
  }
}

// Unlike query-pci, this works before the VM has started.
std::map<std::string, std::string> Hardware::devices() {
  std::map<std::string, std::string> types;
  for (const json& child : monitor_.execute("qom-list", {{"path", "/machine/peripheral"}}))
    types.emplace(child.at("name"), child.at("type"));
  return types;
}

json Hardware::property(const std::string& device, const char* name) {
  return monitor_.execute("qom-get", {{"path", "/machine/peripheral/" + device}, {"property", name}});
}

std::string Hardware::describe_chardev(const std::string& id) {
  for (const json& each : monitor_.execute("query-chardev")) {
    if (each.at("label") == id) return each.at("filename");
  }
  return {};
}

// A device that has been unplugged holds its chardev a moment longer.
bool Hardware::remove_chardev(const std::string& id) {
  if (describe_chardev(id).empty()) return true;
  try {
    return monitor_.execute("chardev-remove", {{"id", id}}), true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

void Hardware::find_port(const std::string& id) {
  constexpr std::string_view kScheme = "unix:";
  const std::string text = describe_chardev(property(id, "chardev"));
  const size_t start = text.find(kScheme);
  const size_t end = text.rfind(",server");
  if (start == std::string::npos || end == std::string::npos)
    base::fail("the port {} needs a -chardev socket with a path, server=on and wait=off", id);
  port_id_ = id;
  port_path_ = std::filesystem::path(fmt::format("/proc/{}/cwd", monitor_.pid())) /
               text.substr(0, end).substr(start + kScheme.size());
}

void Hardware::equip() {
  if (devices().contains(id_of(serial::kInterruptDevice))) return borrow_bells();
  bells_ = make_bells(buses_.size());
  for (const json& object : monitor_.execute("qom-list", {{"path", "/objects"}})) {
    if (object.at("name") == kBellList) monitor_.execute("object-del", {{"id", kBellList}});
  }
  monitor_.execute("object-add", bell_list_options(bells_));
  plug(serial::kInterruptDevice, make_device_memory(kPage).get(), bells_);
}

void Hardware::borrow_bells() {
  const Process qemu(monitor_.pid());
  std::map<int, int> numbers;
  qemu.each_descriptor([&](int number, std::string_view file) {
    if (file == "anon_inode:[eventfd]")
      numbers[id_of_eventfd(qemu.read(fmt::format("fdinfo/{}", number)))] = number;
  });
  const std::string ids =
      monitor_.execute("qom-get", {{"path", fmt::format("/objects/{}", kBellList)}, {"property", "data"}});
  const Lender lender(qemu);
  for (const int id : json::parse(ids)) {
    if (base::Descriptor bell = lender.borrow(numbers.contains(id) ? numbers[id] : -1))
      bells_.push_back(std::move(bell));
  }
  if (bells_.size() != serial::first_interrupt_of(buses_.size()))
    base::fail("QEMU lacks some of an earlier agent's interrupts: restart the VM");
}

void Hardware::seal_rings() const {
  const uint64_t failures = failed_looks();
  const Process qemu(monitor_.pid());
  for (const Process::Memfd& memfd : qemu.memfds()) {
    const base::Descriptor region = qemu.open(memfd);
    if (std::cmp_not_equal(lseek(region.get(), 0, SEEK_END), serial::kRegionBytes)) continue;
    for (size_t offset = 0; offset < serial::kRegionBytes; offset += serial::kSliceBytes) {
      const auto file = serial::map_slice(region.get(), offset);
      for (uint32_t slot = channel::slots_ever_given(file->memory()); slot-- > 0;) {
        for (channel::Ring& ring : file->memory().slots[slot].ring) channel::seal(ring);
      }
    }
  }
  if (failed_looks() != failures) base::fail("cannot look into QEMU, for want of files or memory");
}

std::span<const base::Descriptor> Hardware::bells_of(uint32_t device) const {
  return std::span(bells_).subspan(serial::first_interrupt_of(device), serial::kSlices);
}

void Hardware::plug(uint32_t device, int memory, std::span<const base::Descriptor> bells) {
  std::array<int, 2> pair{};
  base::check(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, pair.data()), "cannot make a socket pair");
  const base::Descriptor ours(pair[0]);
  const std::string id = id_of(device);
  if (!comes_true([&] { return remove_chardev(id); })) base::fail("QEMU does not let go of the last {}", id);
  monitor_.execute("getfd", {{"fdname", id}}, base::Descriptor(pair[1]).get());
  limit_waits(ours.get());
  send_memory(ours.get(), memory);
  const json address{{"type", "fd"}, {"data", {{"str", id}}}};
  monitor_.execute(
      "chardev-add",
      {{"id", id}, {"backend", {{"type", "socket"}, {"data", {{"server", false}, {"addr", address}}}}}});
  monitor_.execute("device_add", device_options(device, buses_));
  send_bells(ours.get(), device, bells);
}

// A region gets no interrupts of its own. QEMU 7.2 can crash some time after it has unplugged a device that
// had any.
void Hardware::plug_region(uint32_t device, int memory, std::span<const base::Descriptor> peers_bells) {
  if (device == serial::kInterruptDevice || device >= buses_.size())
    base::fail("the VM has no root port for region {}", device);
  plug(device, memory, peers_bells);
}

bool Hardware::unplug_region(uint32_t device) {
  if (!regions().contains(device)) return true;
  if (status().vm != "running") return false;
  monitor_.execute("device_del", {{"id", id_of(device)}});
  leaving_.insert(device);
  return !regions().contains(device);
}

std::set<uint32_t> Hardware::regions() {
  std::set<uint32_t> plugged;
  const auto have_left = [&] {
    const auto all = devices();
    plugged.clear();
    for (uint32_t device = serial::kInterruptDevice + 1; device < buses_.size(); ++device) {
      all.contains(id_of(device)) ? void(plugged.insert(device)) : void(leaving_.erase(device));
    }
    return leaving_.empty() || status().vm != "running";
  };
  // A reset makes QEMU forget the request.
  if (!comes_true(have_left, std::chrono::seconds(10))) leaving_.clear();
  return plugged;
}

// QEMU names this in its refusal to migrate or save the VM. It takes no longer name.
const char* Hardware::migration_blocker() const {
  return is_libvirts() ? "run-nearwire-libvirt-depart" : "run-nearwire-vm-migrate-or-save";
}

bool Hardware::is_migration_forbidden() {
  return monitor_.execute("query-migrate")
             .value("blocked-reasons", json())
             .dump()
             .find(migration_blocker()) != std::string::npos;
}

// QEMU neither migrates nor saves a VM while it has a VMDK image open. The VM never sees this one.
void Hardware::forbid_migration() {
  if (is_migration_forbidden()) return;
  set_capability(monitor_, kAsksBeforeLastStep, false);  // the next migration may be another tool's
  const base::Descriptor image(
      base::check(memfd_create("nearwire-vmdk", MFD_CLOEXEC), "cannot make a memfd"));
  const std::string path = fmt::format("/proc/self/fd/{}", image.get());
  lend_file(monitor_, base::open_file(path, O_RDONLY).get(), [&](const std::string& file) {
    base::write_file(path, fmt::format(kImage, file));
    monitor_.execute("blockdev-add", {{"driver", "vmdk"},
                                      {"node-name", migration_blocker()},
                                      {"read-only", true},
                                      {"file", {{"driver", "file"}, {"filename", file}}}});
  });
  if (!is_migration_forbidden()) base::fail("this QEMU cannot be kept from migrating the VM");
  close_image(monitor_, kSnapshotBlocker);
}

// libvirt could not revert to a snapshot with memory, since no hook can add the devices then. QEMU takes none
// while it has a writable image that cannot hold one.
void Hardware::allow_migration() {
  if (is_libvirts() && !has_image(monitor_, kSnapshotBlocker))
    monitor_.execute("blockdev-add", {{"driver", "null-co"}, {"node-name", kSnapshotBlocker}});
  close_image(monitor_, migration_blocker());
}

bool Hardware::Status::is_migrating() const {
  return vm == "finish-migrate" ||
         !std::set<std::string>{"none", "completed", "failed", "cancelled"}.contains(migration);
}

// A paused VM is left as "postmigrate" even if its migration fails.
bool Hardware::Status::is_settled() const {
  if (is_incoming() || is_migrating()) return false;
  return vm == "postmigrate" ? migration != "completed" : vm != "shutdown" && vm != "guest-panicked";
}

Hardware::Status Hardware::status() {
  const json migration = monitor_.execute("query-migrate");
  return {monitor_.execute("query-status").at("status"), migration.value("status", "none"),
          migration.value("error-desc", "")};
}

// QEMU may have no right to open the file. Release 11 takes none by `fd:`, and those before 8.2 have no
// `file:`.
void Hardware::begin_transfer(const char* command, const Transport& transport, int flags) {
  const auto begin = [&](const std::string& uri) { monitor_.execute(command, {{"uri", uri}}); };
  if (transport.file.empty()) return begin(transport.uri);
  const base::Descriptor file = base::open_file(transport.file, flags);
  if (monitor_.execute("query-version").at("qemu").at("major") < 10) {
    monitor_.execute("getfd", {{"fdname", "nearwire-state"}}, file.get());
    return begin("fd:nearwire-state");
  }
  lend_file(monitor_, file.get(), [&](const std::string& path) { begin("file:" + path); });
}

void Hardware::send(const Transport& target) {
  if (const Status now = status(); now.is_migrating() || (now.vm == "postmigrate" && !now.is_settled()))
    return;
  // With a return path, QEMU runs on unless the other has loaded the whole VM.
  for (const char* name : {"return-path", kAsksBeforeLastStep})
    set_capability(monitor_, name, target.file.empty());
  begin_transfer("migrate", target, O_WRONLY | O_TRUNC);
}

void Hardware::allow_last_step() {
  const auto is_not_asking = [this] { return status().migration != kBeforeLastStep; };
  if (is_not_asking()) return;
  monitor_.execute("migrate-continue", {{"state", kBeforeLastStep}});
  if (!comes_true(is_not_asking)) base::fail("QEMU does not begin the last step of the migration");
}

void Hardware::receive(const Transport& source) {
  const json migration = monitor_.execute("query-migrate");
  if ((source.uri + source.file).empty() || migration.contains("socket-address") ||
      migration.contains("status"))
    return;
  begin_transfer("migrate-incoming", source, O_RDONLY);
}

void Hardware::quit_if_empty() {
  const Status now = status();
  if (!now.is_incoming() && (now.vm != "postmigrate" || now.migration != "completed"))
    base::fail("QEMU has the VM, in the state {}", now.vm);
  try {
    monitor_.execute("quit");
  } catch (const std::runtime_error&) {
    if (monitor_.hear_events()) throw;  // it may end before it answers
  }
}

void Hardware::cancel_sending() {
  if (const Status now = status(); now.is_incoming() || !now.is_migrating()) return;
  // In the last step the other QEMU may be running the VM, and this one would then run it too. That step
  // cannot begin between the look and the order, since it awaits allow_last_step().
  const auto has_ended = [this] {
    const Status now = status();
    if (now.migration == kBeforeLastStep || (now.is_migrating() && now.vm != "finish-migrate"))
      monitor_.execute("migrate_cancel");
    return !now.is_migrating();
  };
  if (!comes_true(has_ended)) base::fail("QEMU is in the last step of the migration, and cannot call it off");
}

}  // namespace nearwire::agent::qemu
