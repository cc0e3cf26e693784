#pragma once

#include <filesystem>

namespace nearwire::base {

// Where the unified cgroup tree is mounted. Throws if it is not.
std::filesystem::path cgroup2_mount();

}  // namespace nearwire::base
