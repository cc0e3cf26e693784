#pragma once

#include <filesystem>
#include <optional>

namespace nearwire::base {

// Where the unified cgroup tree is mounted. Throws if it is not.
std::filesystem::path cgroup2_mount();
// The same, but empty if there is none.
std::optional<std::filesystem::path> find_cgroup2_mount();

}  // namespace nearwire::base
