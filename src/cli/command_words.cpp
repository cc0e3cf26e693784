#include "cli/run.hpp"

namespace nearwire::cli {

void add_command_words(CLI::App& app, std::vector<std::string>& words) {
  // After "--", CLI11 gives an option only the words that it still expects.
  constexpr int kMostWords = 1 << 20;
  const auto store = [&words](const CLI::results_t& results) {
    words = results;
    return true;
  };
  app.add_option("COMMAND", CLI::callback_t{store}, "The program and its arguments, after --")
      ->option_text("...")
      ->required()
      ->expected(kMostWords)
      ->allow_extra_args(false)
      ->take_all();
}

}  // namespace nearwire::cli
