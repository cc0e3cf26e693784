#include "control/places.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/passing.hpp"
#include "control/protocol.hpp"

namespace nearwire::control {

const std::string& boot_id() {
  static const std::string id = base::read_file("/proc/sys/kernel/random/boot_id");
  return id;
}

std::string machines_tenant(std::string boot) {
  std::erase_if(boot, [](unsigned char letter) { return std::isxdigit(letter) == 0; });
  return "host-" + boot;
}

std::string tenant_of_its_own(const std::string& id) {
  return machines_tenant() + "-" + id;
}

bool has_listener(const std::filesystem::path& socket_file) {
  const base::UnixAddress address(socket_file.native());
  const base::Descriptor caller(
      base::check(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "cannot make a socket"));
  return connect(caller.get(), address.get(), address.size()) == 0 || errno == EAGAIN;
}

bool has_running_agent(const std::filesystem::path& state_folder) {
  // The supervisor holds a lock on the folder, but not on one that its worker has made anew.
  const base::Descriptor folder(open(state_folder.c_str(), O_RDONLY | O_CLOEXEC));
  if (!folder && errno == EACCES)
    return access((state_folder / kSocketName).c_str(), F_OK) == 0 || errno != ENOENT;
  if (!folder) return errno != ENOENT;
  return flock(folder.get(), LOCK_SH | LOCK_NB) != 0 || has_listener(state_folder / kSocketName);
}

bool names_lab() {
  const char* lab = secure_getenv("NEARWIRE_LAB");
  return lab != nullptr && *lab != 0;
}

std::vector<std::filesystem::path> state_folders() {
  const auto hosts = std::filesystem::path("/run/nearwire/labs") /
                     (names_lab() ? secure_getenv("NEARWIRE_LAB") : "default") / "hosts";
  if (!std::filesystem::exists(hosts)) return {kMachineStateFolder};
  std::vector<std::filesystem::path> folders;
  for (const auto& host : std::filesystem::directory_iterator(hosts)) {
    // A running agent has no socket for a moment while its worker is being replaced.
    if (std::filesystem::exists(host.path() / kSocketName) || has_running_agent(host.path()))
      folders.push_back(host.path());
  }
  if (!names_lab() && std::ranges::none_of(folders, has_running_agent) &&
      has_running_agent(kMachineStateFolder))
    return {kMachineStateFolder};
  std::ranges::sort(folders,
                    [](const auto& a, const auto& b) { return strverscmp(a.c_str(), b.c_str()) < 0; });
  return folders;
}

}  // namespace nearwire::control
