#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace nearwire::doctor {

// Throws if two services on one host keep making new connections, which end too soon for rings. The error
// names the busiest such pairs, and for each the setting that would keep its connections open.
std::string check_reconnecting(const std::vector<std::filesystem::path>& state_folders);

}  // namespace nearwire::doctor
