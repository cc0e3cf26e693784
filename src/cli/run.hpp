// Shared by the commands that end in `-- COMMAND [ARGUMENT...]`.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

namespace nearwire::cli {

// Adds the last positional option, which stores every word exactly as typed.
void add_command_words(CLI::App& app, std::vector<std::string>& words);

}  // namespace nearwire::cli
