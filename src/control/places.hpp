// Where agents keep their state folders.
#pragma once

#include <filesystem>
#include <vector>

namespace nearwire::control {

inline constexpr char kMachineStateFolder[] = "/run/nearwire/agent";

// Also true if the caller may not look.
bool has_running_agent(const std::filesystem::path& state_folder);

// Those under /run/nearwire/labs/$NEARWIRE_LAB/hosts that have an agent or its control socket, in order, if
// that lab is up. Otherwise the machine's own.
std::vector<std::filesystem::path> state_folders();

}  // namespace nearwire::control
