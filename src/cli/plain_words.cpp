#include "cli/plain_words.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>

namespace nearwire::cli {
namespace {

// Ends a word while CLI11 must not recognise it. No argument can contain this.
constexpr char kDisguise = '\0';

// Each of these returns a complaint, or nothing.

std::string make_decimal(std::string& word) {
  const size_t digits = word.starts_with('-') || word.starts_with('+') ? 1 : 0;
  uint64_t size = 0;
  const auto [end, error] = std::from_chars(word.data() + digits, word.data() + word.size(), size);
  if (error == std::errc::result_out_of_range) return fmt::format("'{}' is too large", word);
  if (error != std::errc{} || end != word.data() + word.size())
    return fmt::format("'{}' is not a whole number", word);
  word = word.substr(0, digits) + std::to_string(size);
  return {};
}

std::string check_fraction(const std::string& word) {
  double value = 0;
  const bool is_number = CLI::detail::lexical_cast(word, value) && !std::isnan(value);
  return is_number ? "" : fmt::format("'{}' is not a number, such as 1.5", word);
}

void take_words_as_typed(CLI::App& app) {  // NOLINT(misc-no-recursion)
  for (CLI::Option* option : app.get_options()) {
    const std::string type = option->get_type_name();
    const bool is_flag = option->get_items_expected_max() == 0;
    const auto restore = [type, is_flag](std::string& word) -> std::string {
      if (word.ends_with(kDisguise)) word.pop_back();
      if (is_flag) return word.empty() ? "it takes no value" : "";
      // As ps and wc pad them.
      if (type.starts_with("INT") || type.starts_with("UINT")) return make_decimal(CLI::detail::trim(word));
      return type.starts_with("FLOAT") ? check_fraction(word) : "";
    };
    option->transform(CLI::Validator(restore, ""));
  }
  for (CLI::App* command : app.get_subcommands({})) take_words_as_typed(*command);
}

}  // namespace

void parse_plain_words(CLI::App& app, int argc, char** argv) {
  take_words_as_typed(app);
  std::vector<std::string> words(argv + std::min(argc, 1), argv + argc);
  for (std::string& word : words) {
    if (word.ends_with(']') || word.ends_with('=') || word == "++") word += kDisguise;
  }
  std::ranges::reverse(words);  // as CLI11 takes them
  app.parse(words);
}

}  // namespace nearwire::cli
