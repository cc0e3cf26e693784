// How a program is started under Nearwire.
#pragma once

#include <string>
#include <vector>

namespace nearwire::launch {

// Replaces this process by `command`, looked up in PATH, with Nearwire loaded into it and its children.
// Throws std::system_error if the command cannot be run, and std::runtime_error if Nearwire cannot be loaded.
[[noreturn]] void exec(const std::vector<std::string>& command);

}  // namespace nearwire::launch
