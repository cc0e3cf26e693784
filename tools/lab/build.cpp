#include "lab/build.hpp"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/random.h>

#include "base/error.hpp"
#include "base/files.hpp"
#include "lab/agents.hpp"
#include "lab/cgroup.hpp"
#include "lab/lifecycle.hpp"
#include "lab/limits.hpp"
#include "lab/network.hpp"
#include "lab/wait.hpp"

namespace nearwire::lab {
namespace {

void write_key(const Lab& lab) {
  std::string key(32, '\0');
  base::check(getrandom(key.data(), key.size(), 0), "making the fleet's key");
  if (!lab.plan().key_file.empty()) key = base::read_file(lab.plan().key_file);
  base::open_file(lab.key_file(), O_WRONLY | O_CREAT, 0600);
  base::write_file(lab.key_file(), key);
}

void rig(const Lab& lab) {
  const std::filesystem::path disk = lab.folder() / "hosts";
  const std::string options = fmt::format("mode=755,size={}m", 4 * lab.plan().hosts);
  base::check(mount("nearwire-lab", disk.c_str(), "tmpfs", 0, options.c_str()), "mounting {}", disk.string());
  for (const Host host : lab.hosts())
    base::replace_file(lab.clock_file(host), std::string(sizeof(int64_t), '\0'));
}

void build(const Lab& lab) {
  for (const char* part : {"hosts", "logs", "netns", "records"}) create_directory(lab.folder() / part);
  // With all the namespaces mounted below one mount, a single call drops them.
  const std::filesystem::path namespaces = lab.folder() / "netns";
  base::check(mount("nearwire-lab", namespaces.c_str(), "tmpfs", 0, "mode=755"),
              "mounting {}, which needs CAP_SYS_ADMIN", namespaces.string());
  Cgroup(lab.cgroup()).destroy();
  create_directories(lab.cgroup(Site::kHypervisor));

  write_key(lab);
  for (const Host host : lab.hosts()) lab.save(host, {});
  if (lab.plan().rigged) rig(lab);
  for (const Vm vm : lab.vms()) {
    create_directory(lab.cgroup(vm.name()));
    lab.save(vm, {.host = vm.number / lab.plan().vms});
  }
  network::add_fabric(lab);
  for_each_at_once(lab.hosts(), [&](Host host) { start(lab, host); });
  for_each_at_once(lab.vms(), [&](Vm vm) { start(lab, vm); });
  base::replace_file(lab.plan_file(), nlohmann::json(lab.plan()).dump());
}

void demolish(const Site& site) {
  std::filesystem::remove(site.plan_file());
  Cgroup(site.cgroup()).destroy();
  try {
    network::remove_tunnel(site);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): a half-built fabric has none
  }
  std::error_code error;
  for (const auto& host : std::filesystem::directory_iterator(site.folder() / "hosts", error))
    remove_agents_state(host);
  // Only a rigged lab has both mounts, and a half-built one may have neither.
  for (const char* part : {"netns", "hosts"}) umount2((site.folder() / part).c_str(), MNT_DETACH);
  // A command that began before may still add a lock file.
  if (!wait_until(std::chrono::seconds(5), [&] { return remove_all(site.folder(), error), !error; })) {
    base::fail("removing {}: {}", site.folder().string(), error.message());
  }
}

Lock lock_folder(const Site& site) {
  std::error_code absent;
  permissions(site.folder(), static_cast<std::filesystem::perms>(0711), absent);  // or any user could lock it
  return lock_file(base::open_file(site.folder(), O_RDONLY | O_DIRECTORY));
}

}  // namespace

Lab up(const Plan& plan, const std::string& name) {
  Lab lab(Site(name), plan);
  plan.check();
  require_privilege();
  check_limits(plan);
  if (!create_directories(lab.folder())) {
    base::fail("lab '{}' is {}: take it down with `nearwire lab down`, or name another in NEARWIRE_LAB", name,
               exists(lab.plan_file()) ? "already up" : "half built");
  }
  const Lock lock = lock_folder(lab);
  try {
    build(lab);
  } catch (...) {
    demolish(lab);
    throw;
  }
  return lab;
}

bool down(const std::string& name) {
  const Site site(name);
  if (!exists(site.folder()) && !exists(site.cgroup())) return false;
  require_privilege();
  if (base::read_file("/proc/self/cgroup").find(site.cgroup().filename().string() + "/") !=
      std::string::npos) {
    base::fail("lab '{}' cannot be taken down from inside one of its VMs", name);
  }
  create_directories(site.folder());
  const Lock lock = lock_folder(site);
  demolish(site);
  return true;
}

}  // namespace nearwire::lab
