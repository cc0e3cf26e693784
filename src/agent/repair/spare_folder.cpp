#include "agent/repair/spare_folder.hpp"

#include <fmt/format.h>
#include <sys/mount.h>

#include <cstdlib>

namespace nearwire::sockets {
namespace {

constexpr char kVariable[] = "NEARWIRE_SPARE_FOLDER";

}  // namespace

base::Descriptor make_spare_folder() {
  unsetenv(kVariable);
  const base::Descriptor system(fsopen("tmpfs", FSOPEN_CLOEXEC));
  if (!system || fsconfig(system.get(), FSCONFIG_SET_STRING, "mode", "0700", 0) != 0 ||
      fsconfig(system.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0)
    return {};
  base::Descriptor root(fsmount(system.get(), FSMOUNT_CLOEXEC, 0));
  if (root) setenv(kVariable, fmt::format("/proc/{}/fd/{}/notes", getpid(), root.get()).c_str(), 1);
  return root;
}

std::filesystem::path spare_folder() {
  const char* path = std::getenv(kVariable);
  return path != nullptr ? path : "";
}

}  // namespace nearwire::sockets
