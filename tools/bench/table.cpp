#include "bench/table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace nearwire::bench {
namespace {

using Json = nlohmann::ordered_json;
using Values = std::vector<double>;

Values values_of(const Json& rounds, const std::string& figure) {
  Values values;
  for (const Json& round : rounds) {
    if (round.contains(figure)) values.push_back(round[figure]);
  }
  return values;
}

Values ratios(const Values& own, const Values& other) {
  Values result;
  for (size_t round = 0; own.size() == other.size() && round < own.size(); ++round) {
    if (other[round] > 0) result.push_back(own[round] / other[round]);
  }
  return result;
}

std::string range_of(const Values& values, const char* unit = "") {
  if (values.empty()) return "-";
  const std::string low = short_number(std::ranges::min(values));
  const std::string high = short_number(std::ranges::max(values));
  return (low == high ? low : low + "-" + high) + unit;
}

// On a machine whose speed drifts, more rounds only widen the range.
std::string summary_of_ratios(Values values) {
  constexpr size_t kFewestForMedian = 5;
  if (values.size() < kFewestForMedian) return range_of(values, "x");
  std::ranges::sort(values);
  const double median = (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
  return fmt::format("{} ({})", range_of(values, "x"), short_number(median));
}

}  // namespace

std::string short_number(double value) {
  if (value >= 1e6) return fmt::format("{:.2f}M", value / 1e6);
  if (value >= 1e5) return fmt::format("{:.0f}k", value / 1e3);
  if (value >= 1e4) return fmt::format("{:.1f}k", value / 1e3);
  if (value >= 100 || value == std::floor(value)) return fmt::format("{:.0f}", value);
  return fmt::format("{:.{}f}", value, value >= 10 ? 1 : value >= 0.1 ? 2 : 4);
}

std::vector<std::vector<std::string>> cells_of(const Json& row) {
  const Json& paths = row.at("paths");
  std::vector<std::string> figures;
  std::vector<std::string> rivals;
  std::vector<std::vector<std::string>> lines{{""}};
  for (const auto& [path, rounds] : paths.items()) {
    lines[0].push_back(path);
    if (path != "nearwire" && paths.contains("nearwire")) rivals.push_back(path);
    for (const Json& round : rounds) {
      for (const auto& [figure, value] : round.items()) {
        if (std::ranges::find(figures, figure) == figures.end()) figures.push_back(figure);
      }
    }
  }
  for (const std::string& rival : rivals) lines[0].push_back("to " + rival);

  for (const std::string& figure : figures) {
    auto& line = lines.emplace_back(1, "  " + figure);
    std::ranges::replace(line[0], '_', ' ');
    for (const Json& rounds : paths) line.push_back(range_of(values_of(rounds, figure)));
    for (const std::string& rival : rivals) {
      line.push_back(
          summary_of_ratios(ratios(values_of(paths["nearwire"], figure), values_of(paths[rival], figure))));
    }
  }
  return lines;
}

}  // namespace nearwire::bench
