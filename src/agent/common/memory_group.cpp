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
};

// The memory controller is in a tree of its own under version 1, and otherwise in the unified one.
Place place_of(const std::string& cgroups) {
  const std::string root = "/sys/fs/cgroup";
  std::istringstream lines(cgroups);
  Place place{root, "memory.max"};
  for (std::string line; std::getline(lines, line);) {
    const std::string_view own_tree = ":memory:";
    if (const size_t at = line.find(':'); line.compare(at, own_tree.size(), own_tree) == 0)
      return {root + "/memory" + line.substr(at + own_tree.size()), "memory.limit_in_bytes"};
    if (line.starts_with("0::")) place.folder = root + line.substr(3);
  }
  return place;
}

}  // namespace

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
    int64_t least = INT64_MAX;
    for (auto folder = folder_; folder.has_relative_path() && folder != "/sys/fs";
         folder = folder.parent_path()) {
      if (int64_t limit = 0; std::ifstream(folder / limit_file_) >> limit) least = std::min(least, limit);
    }
    share_->quota->capacity = least / kPartOfLimit;
  }
  return share_->quota->free();
}

}  // namespace nearwire::agent
