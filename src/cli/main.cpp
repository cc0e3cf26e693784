#include <exception>
#include <iostream>

#include "cli/command.hpp"

namespace {

int run(int argc, char** argv) {
  CLI::App app{"Carries TCP connections between VMs on one host through shared memory.", "nearwire"};
  app.set_version_flag("--version", NEARWIRE_VERSION);
  app.require_subcommand(1);
  for (const auto define : nearwire::cli::Command::all()) define(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    return run(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "nearwire: " << error.what() << '\n';
    return 1;
  }
}
