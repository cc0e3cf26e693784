#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace nearwire::lab {

// What exec takes: pointers into `command`, then a null one.
std::vector<char*> as_arguments(const std::vector<std::string>& command);

// Starts a program in `cgroup`, in a session of its own and as nobody's child, so that it outlives the caller
// and whatever is sent to the caller's process group. `command[0]` is a path. Standard output and error go to
// `output`, and no other descriptor is inherited.
void start_daemon(const std::vector<std::string>& command, const std::filesystem::path& cgroup, int output);

}  // namespace nearwire::lab
