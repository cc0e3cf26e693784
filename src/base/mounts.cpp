#include "base/mounts.hpp"

#include <mntent.h>

#include <array>
#include <memory>

#include "base/error.hpp"

namespace nearwire::base {

std::filesystem::path cgroup2_mount() {
  const std::unique_ptr<FILE, decltype(&endmntent)> mounts(setmntent("/proc/self/mounts", "re"), endmntent);
  if (!mounts) fail_errno("/proc/self/mounts");
  mntent entry{};
  std::array<char, 4096> text{};
  while (getmntent_r(mounts.get(), &entry, text.data(), text.size()) != nullptr) {
    if (std::string_view(entry.mnt_type) == "cgroup2") return entry.mnt_dir;
  }
  fail("cgroup2 is not mounted: try `mount -t cgroup2 none /sys/fs/cgroup`");
}

}  // namespace nearwire::base
