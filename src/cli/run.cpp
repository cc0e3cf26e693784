#include "cli/run.hpp"

#include <iostream>
#include <memory>
#include <system_error>

#include "cli/command.hpp"
#include "launch/launch.hpp"

namespace nearwire::cli {
namespace {

// The statuses that shells and env(1) give.
constexpr int kCannotExecute = 126;
constexpr int kNotFound = 127;

void run(const std::vector<std::string>& command) {
  try {
    launch::exec(command);
  } catch (const std::system_error& error) {
    std::cerr << "nearwire: " << error.what() << '\n';
    throw CLI::RuntimeError(error.code() == std::errc::no_such_file_or_directory ? kNotFound
                                                                                 : kCannotExecute);
  }
}

void define(CLI::App& nearwire) {
  auto* app = nearwire.add_subcommand("run", "Run a program and its children under Nearwire");
  auto command = std::make_shared<std::vector<std::string>>();
  add_command_words(*app, *command);
  app->callback([command] { run(*command); });
}

const Command kRun{define};

}  // namespace

}  // namespace nearwire::cli
