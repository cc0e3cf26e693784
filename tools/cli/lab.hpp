#pragma once

#include <CLI/CLI.hpp>

namespace nearwire::cli {

// The `lab` command, for files that add commands to it.
CLI::App& lab_command(CLI::App& nearwire);

}  // namespace nearwire::cli
