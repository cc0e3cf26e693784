// Where agents keep their state folders.
#pragma once

#include <filesystem>
#include <vector>

namespace nearwire::control {

inline constexpr char kMachineStateFolder[] = "/run/nearwire/agent";

// Those under /run/nearwire/labs/$NEARWIRE_LAB/hosts that hold a control socket, in order, if that lab is up.
// Otherwise the machine's own.
std::vector<std::filesystem::path> state_folders();

}  // namespace nearwire::control
