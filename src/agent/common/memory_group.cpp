#include "agent/common/memory_group.hpp"

#include <fstream>
#include <map>
#include <sstream>

namespace nearwire::agent {
namespace {

constexpr std::chrono::seconds kLimitsLife{10};
constexpr int64_t kPartOfLimit = 4;

struct Place {
  std::filesystem::path folder;
  const char* limit_file;
  const char* usage_file;
};

// The memory controller is in a tree of its own under version 1, and otherwise in the unified one.
Place place_of(const std::string& cgroups) {
  const std::string root = "/sys/fs/cgroup";
  std::istringstream lines(cgroups);
  Place place{root, "memory.max", "memory.current"};
  for (std::string line; std::getline(lines, line);) {
    const std::string_view own_tree = ":memory:";
    if (const size_t at = line.find(':'); line.compare(at, own_tree.size(), own_tree) == 0)
      return {root + "/memory" + line.substr(at + own_tree.size()), "memory.limit_in_bytes",
              "memory.usage_in_bytes"};
    if (line.starts_with("0::")) place.folder = root + line.substr(3);
  }
  return place;
}

// The least that `figure` gives for the folder and those above it.
template <typename Figure>
int64_t least_of(std::filesystem::path folder, Figure figure) {
  int64_t least = INT64_MAX;
  for (; folder.has_relative_path() && folder != "/sys/fs"; folder = folder.parent_path())
    least = std::min(least, figure(folder));
  return least;
}

int64_t number_in(const std::filesystem::path& file, int64_t otherwise) {
  int64_t number = 0;
  return std::ifstream(file) >> number ? number : otherwise;
}

}  // namespace

int64_t unused_memory(const std::string& cgroups) {
  const Place place = place_of(cgroups);
  return least_of(place.folder, [&](const std::filesystem::path& folder) {
    return number_in(folder / place.limit_file, INT64_MAX) - number_in(folder / place.usage_file, 0);
  });
}

std::shared_ptr<MemoryGroup> MemoryGroup::of(const std::string& cgroups) {
  static auto& groups = *new std::map<std::filesystem::path, std::weak_ptr<MemoryGroup>>;
  const Place place = place_of(cgroups);
  std::weak_ptr<MemoryGroup>& known = groups[place.folder];
  if (auto group = known.lock()) return group;
  std::shared_ptr<MemoryGroup> group(new MemoryGroup(place.folder, place.limit_file), [](MemoryGroup* ended) {
    groups.erase(ended->folder_);
    delete ended;
  });
  known = group;
  return group;
}

int64_t MemoryGroup::room() {
  if (const auto now = Clock::now(); now >= limit_expiry_) {
    limit_expiry_ = now + kLimitsLife;
    const auto limit = [this](const auto& folder) { return number_in(folder / limit_file_, INT64_MAX); };
    share_->quota->capacity = least_of(folder_, limit) / kPartOfLimit;
  }
  return share_->quota->free();
}

}  // namespace nearwire::agent
