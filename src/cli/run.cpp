// bin/nearwire carries out `run` by itself. This is here for the help, the manual and mistakes in usage.
#include "cli/run.hpp"

#include <memory>

#include "cli/command.hpp"
#include "launch/launch.hpp"

namespace nearwire::cli {
namespace {

const Command kRun([](CLI::App& nearwire) {
  auto* app = nearwire.add_subcommand("run", "Run a program and its children under Nearwire");
  auto command = std::make_shared<std::vector<std::string>>();
  add_command_words(*app, *command);
  app->callback([command] { launch::exec(*command); });
});

}  // namespace
}  // namespace nearwire::cli
