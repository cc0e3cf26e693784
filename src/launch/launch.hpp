// How a program is started under Nearwire.
#pragma once

#include <string>
#include <vector>

namespace nearwire::launch {

// Replaces this process by `command`, looked up in PATH, with Nearwire loaded into it and its children.
// Throws std::system_error if the command cannot be run, and std::runtime_error if Nearwire cannot be loaded.
[[noreturn]] void exec(const std::vector<std::string>& command);

// Takes Nearwire out of this process's environment, so that the programs it starts run without it.
void remove_from_preload();

}  // namespace nearwire::launch
