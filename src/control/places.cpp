#include "control/places.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "base/descriptor.hpp"
#include "control/protocol.hpp"

namespace nearwire::control {

bool has_running_agent(const std::filesystem::path& state_folder) {
  // The supervisor holds a lock on the folder.
  const base::Descriptor folder(open(state_folder.c_str(), O_RDONLY | O_CLOEXEC));
  return folder ? flock(folder.get(), LOCK_SH | LOCK_NB) != 0 : errno != ENOENT;
}

std::vector<std::filesystem::path> state_folders() {
  const char* lab = secure_getenv("NEARWIRE_LAB");
  const auto hosts =
      std::filesystem::path("/run/nearwire/labs") / (lab != nullptr && *lab != 0 ? lab : "default") / "hosts";
  if (!std::filesystem::exists(hosts)) return {kMachineStateFolder};
  std::vector<std::filesystem::path> folders;
  for (const auto& host : std::filesystem::directory_iterator(hosts)) {
    // A running agent has no socket for a moment while its worker is being replaced.
    if (std::filesystem::exists(host.path() / kSocketName) || has_running_agent(host.path()))
      folders.push_back(host.path());
  }
  std::ranges::sort(folders,
                    [](const auto& a, const auto& b) { return strverscmp(a.c_str(), b.c_str()) < 0; });
  return folders;
}

}  // namespace nearwire::control
