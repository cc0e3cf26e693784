// The lines by which a benchmark steers a program that makes requests.
#pragma once

#include <optional>
#include <string>

namespace nearwire::larkspur {

// At most one of `rate` and `concurrency` is not zero. With neither, no requests are made.
struct Load {
  double rate = 0;         // open loop: requests a second, at Poisson times
  double ramp = 0;         // seconds that it takes to move from the present rate to that one
  size_t concurrency = 0;  // closed loop: requests in flight

  // What falls to number `index` of `parts` that make this load between them.
  Load part(size_t index, size_t parts) const {
    return {rate / static_cast<double>(parts), ramp, (concurrency + parts - 1 - index) / parts};
  }
};

inline constexpr const char* kControlHelp = R"(These lines on standard input control it:
  rate N [SECONDS]   make N requests a second, after a ramp that long; 0 stops them
  concurrency N      keep N requests in flight; 0 stops them
  report             print the counts since the last report)";

std::string control_line(const Load& load);
// The load that a line asks for, or nothing if it asks for a report. Throws at any other line.
std::optional<Load> parse_control_line(const std::string& line);

}  // namespace nearwire::larkspur
