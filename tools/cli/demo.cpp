#include "demo/demo.hpp"

#include "cli/command.hpp"

namespace nearwire::cli {
namespace {

const Command command([](CLI::App& nearwire) {
  nearwire.add_subcommand("demo", "Show Redis and Larkspur on TCP, on rings and through a migration")
      ->callback(demo::run);
});

}  // namespace
}  // namespace nearwire::cli
