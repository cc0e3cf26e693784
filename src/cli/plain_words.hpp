// CLI11 gives some words a meaning of its own: "[a,b]" is a list, "++" ends a subcommand, "--tenant=" takes
// the next word for its value, and "010" is eight. Here each word means what it says.
#pragma once

#include <CLI/CLI.hpp>

namespace nearwire::cli {

// As CLI::App::parse, once every option has been added.
void parse_plain_words(CLI::App& app, int argc, char** argv);

}  // namespace nearwire::cli
