#include "base/mounts.hpp"

#include <linux/magic.h>
#include <mntent.h>
#include <sys/vfs.h>

#include <array>
#include <memory>

#include "base/error.hpp"

namespace nearwire::base {

std::optional<std::filesystem::path> find_cgroup2_mount() {
  const std::unique_ptr<FILE, decltype(&endmntent)> mounts(setmntent("/proc/self/mounts", "re"), endmntent);
  if (!mounts) fail_errno("/proc/self/mounts");
  mntent entry{};
  std::array<char, 4096> text{};
  while (getmntent_r(mounts.get(), &entry, text.data(), text.size()) != nullptr) {
    // The list keeps a mount that a later one has covered.
    if (struct statfs found{}; std::string_view(entry.mnt_type) == "cgroup2" &&
                               statfs(entry.mnt_dir, &found) == 0 && found.f_type == CGROUP2_SUPER_MAGIC) {
      return entry.mnt_dir;
    }
  }
  return std::nullopt;
}

std::filesystem::path cgroup2_mount() {
  if (auto found = find_cgroup2_mount()) return *std::move(found);
  fail("cgroup2 is not mounted: try `mount -t cgroup2 none /sys/fs/cgroup`");
}

}  // namespace nearwire::base
