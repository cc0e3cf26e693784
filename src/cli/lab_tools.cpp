// Lists nearwire-lab's commands in the help and the manual page. They never run here, since bin/nearwire
// executes nearwire-lab's program for them.
#include "launch/lab_tools.hpp"

#include <fmt/format.h>

#include "cli/command.hpp"

namespace nearwire::cli {
namespace {

const Command kLabTools([](CLI::App& nearwire) {
  for (const auto& [name, purpose] : launch::kLabCommands)
    nearwire.add_subcommand(std::string(name), fmt::format("{} (in the package nearwire-lab)", purpose));
});

}  // namespace
}  // namespace nearwire::cli
