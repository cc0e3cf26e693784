// The manual page and shell completion are made from the command line's own definition, so they keep up with
// it.
#include <fmt/format.h>

#include <iostream>

#include "cli/command.hpp"

namespace nearwire::cli {
namespace {

// The visible subcommands. In CLI11, an empty group marks a command or an option as hidden.
std::vector<const CLI::App*> commands_of(const CLI::App& parent) {
  return parent.get_subcommands([](const CLI::App* command) { return !command->get_group().empty(); });
}

std::vector<const CLI::Option*> options_of(const CLI::App& command) {
  return command.get_options([&](const CLI::Option* option) {
    return !option->get_group().empty() && option != command.get_help_ptr();
  });
}

std::string roff(const std::string& text) {
  std::string escaped = "\\&";
  for (const char letter : text) {
    if (letter == '\\' || letter == '-') escaped += '\\';
    escaped += letter;
  }
  return escaped;
}

void print_manual(const CLI::App& parent, const std::string& path) {  // NOLINT(misc-no-recursion)
  for (const CLI::App* command : commands_of(parent)) {
    const std::string name = path + " " + command->get_name();
    fmt::print(".SS {}\n{}.\n", roff(name), roff(command->get_description()));
    for (const CLI::Option* option : options_of(*command)) {
      const bool takes_value = option->nonpositional() && option->get_items_expected_max() > 0;
      const std::string preset = takes_value ? option->get_default_str() : "";
      fmt::print(".TP\n\\f{}{}\\fR{}\n{}{}.\n", option->nonpositional() ? 'B' : 'I', roff(option->get_name()),
                 takes_value ? " \\fIvalue\\fR" : "", roff(option->get_description()),
                 preset.empty() ? "" : roff(" (default: " + preset + ")"));
    }
    print_manual(*command, name);
  }
}

// What may follow the words typed so far.
void print_words(const CLI::App* command, const std::vector<std::string>& typed) {
  for (const std::string& word : typed) {
    if (word == "--") return;
    for (const CLI::App* child : commands_of(*command)) {
      if (child->get_name() == word) command = child;
    }
  }
  const auto options = options_of(*command);
  const auto awaits_value = [&](const CLI::Option* option) {
    return option->nonpositional() && option->get_items_expected_max() > 0 &&
           option->get_name() == typed.back();
  };
  if (!typed.empty() && std::ranges::any_of(options, awaits_value)) return;
  for (const CLI::App* child : commands_of(*command)) std::cout << child->get_name() << '\n';
  for (const CLI::Option* option : options) {
    if (option->nonpositional()) std::cout << option->get_name() << '\n';
  }
  std::cout << "--help\n";
}

const Command kDescribe([](CLI::App& nearwire) {
  CLI::App* describe = nearwire.add_subcommand("describe")->group("")->require_subcommand(1);
  describe->add_subcommand("manual", "Print the manual page's list of commands")->callback([&nearwire] {
    print_manual(nearwire, nearwire.get_name());
  });
  const auto typed = std::make_shared<std::vector<std::string>>();
  CLI::App* words = describe->add_subcommand("words", "Print what may follow the given words");
  words->add_option("typed", *typed);
  words->callback([&nearwire, typed] { print_words(&nearwire, *typed); });
});

}  // namespace
}  // namespace nearwire::cli
