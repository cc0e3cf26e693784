#include <exception>
#include <iostream>
#include <sstream>

#include "cli/command.hpp"
#include "cli/plain_words.hpp"
#include "cli/table.hpp"

namespace {

// CLI11 would say only that a subcommand is required.
std::string explain(const CLI::App* app, const CLI::Error& error) {
  const std::vector<std::string> strays = app->remaining(true);
  const bool misspelt = !strays.empty() && error.get_name() == "RequiredError";
  return misspelt ? CLI::FailureMessage::simple(app, CLI::ExtrasError({strays.front()}))
                  : CLI::FailureMessage::simple(app, error);
}

int run(int argc, char** argv) {
  CLI::App app{"Carries TCP connections between VMs on one host through shared memory.", "nearwire"};
  app.set_version_flag("--version", NEARWIRE_VERSION);
  app.require_subcommand(1);
  app.failure_message(explain);
  for (const auto define : nearwire::cli::Command::all()) define(app);
  try {
    nearwire::cli::parse_plain_words(app, argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    return run(argc, argv);
  } catch (const std::exception& error) {
    // An error may quote a name from a file or a VM.
    std::istringstream lines(std::string("nearwire: ") + error.what());
    for (std::string line; std::getline(lines, line);) std::cerr << nearwire::cli::printable(line) + '\n';
    return 1;
  }
}
