#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace nearwire::doctor {

// Throws with the names of the programs that run a release whose messages the installed agent does not know.
std::string check_restarts(const std::vector<std::filesystem::path>& state_folders);

}  // namespace nearwire::doctor
