#include "larkspur/control.hpp"

#include <sstream>

#include "base/error.hpp"

namespace nearwire::larkspur {

std::string control_line(const Load& load) {
  return load.rate > 0 ? fmt::format("rate {} {}", load.rate, load.ramp)
                       : fmt::format("concurrency {}", load.concurrency);
}

std::optional<Load> parse_control_line(const std::string& line) {
  std::istringstream words(line);
  std::string command;
  double amount = 0;
  double ramp = 0;
  const bool has_amount = words >> command >> amount && amount >= 0 && amount <= 1e7;
  const bool ramp_is_right = words.eof() || (words >> ramp && ramp >= 0 && ramp <= 1e6);
  if (command == "report") return {};
  if (command == "rate" && has_amount && ramp_is_right) return Load{.rate = amount, .ramp = ramp};
  if (command == "concurrency" && has_amount) return Load{.concurrency = static_cast<size_t>(amount)};
  base::fail("bad command '{}': expected rate N [SECONDS], concurrency N or report", line);
}

}  // namespace nearwire::larkspur
