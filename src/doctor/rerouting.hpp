#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace nearwire::doctor {

// Names the machine's socket maps. Throws if a map or a packet rewriter keeps one of the agents' connections
// on TCP.
std::string check_rerouting(const std::vector<std::filesystem::path>& state_folders);

}  // namespace nearwire::doctor
