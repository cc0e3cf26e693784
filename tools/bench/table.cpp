#include "bench/table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "bench/path.hpp"

namespace nearwire::bench {
namespace {

using Json = nlohmann::ordered_json;
using Values = std::vector<double>;

// These get a line of ratios to TCP. The first also gets one for each rival.
constexpr std::array kComparedFigures{"requests_per_cpu_second",
                                      "requests_per_second",
                                      "gb_per_cpu_second",
                                      "p50_us",
                                      "p99_us",
                                      "median_turns_p99_us",
                                      "cold_requests_per_cpu_second",
                                      "cold_p99_us",
                                      "batch_units_per_second",
                                      "drain_ms"};

bool is_rival(const std::string& path) {
  const bool is_variant = std::ranges::count(known_paths(), path, &Path::name) == 0;
  return is_variant || path == "sockmap" || path == "floor";
}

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

double median_of(Values values) {
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

// On a machine whose speed drifts, more rounds only widen the range, so the median follows it.
std::string summary_of_ratios(const Values& values) {
  constexpr size_t kFewestForMedian = 3;
  if (values.size() < kFewestForMedian) return range_of(values, "x");
  return fmt::format("{} ({})", range_of(values, "x"), short_number(median_of(values)));
}

std::vector<std::string> figures_in(const Json& paths) {
  std::vector<std::string> figures;
  for (const Json& rounds : paths) {
    for (const Json& round : rounds) {
      for (const auto& [figure, value] : round.items()) {
        if (figure != "turn" && std::ranges::find(figures, figure) == figures.end())
          figures.push_back(figure);
      }
    }
  }
  return figures;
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
  std::vector<std::vector<std::string>> lines{{""}};
  for (const auto& [path, rounds] : paths.items()) lines[0].push_back(path);

  for (const std::string& figure : figures_in(paths)) {
    auto& line = lines.emplace_back(1, "  " + figure);
    std::ranges::replace(line[0], '_', ' ');
    for (const Json& rounds : paths) line.push_back(range_of(values_of(rounds, figure)));
    if (std::ranges::find(kComparedFigures, figure) == kComparedFigures.end()) continue;

    for (const auto& [yardstick, its_rounds] : paths.items()) {
      const bool wanted = yardstick == "tcp" || (figure == kComparedFigures[0] && is_rival(yardstick));
      if (!wanted || paths.size() == 1) continue;
      auto& compared = lines.emplace_back(1, "    over " + yardstick);
      for (const auto& [path, rounds] : paths.items()) {
        const Values each = ratios(values_of(rounds, figure), values_of(its_rounds, figure));
        compared.push_back(path == yardstick ? "" : summary_of_ratios(each));
      }
    }
  }
  return lines;
}

}  // namespace nearwire::bench
