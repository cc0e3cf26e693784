#pragma once

#include <CLI/CLI.hpp>
#include <vector>

namespace nearwire::cli {

// Each command's file defines one static Command, whose function adds it to the command line. A command
// fails by throwing: main prints the exception's text. CLI::RuntimeError sets the exit status silently.
struct Command {
  using Define = void (*)(CLI::App& nearwire);

  explicit Command(Define define) noexcept { all().push_back(define); }

  static std::vector<Define>& all() {
    static std::vector<Define> commands;
    return commands;
  }
};

}  // namespace nearwire::cli
