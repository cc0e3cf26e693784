// A random schedule of faults for a simulated fleet, played before a Referee.
#pragma once

#include "referee.hpp"

namespace nearwire::fleet {

struct Played {
  Findings findings;
  std::string story;  // the faults, a line for each
};

// The same seed gives the same run.
Played play_schedule(size_t hosts, uint64_t seed);

}  // namespace nearwire::fleet
