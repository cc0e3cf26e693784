// A random schedule of faults for a simulated fleet, played before a Referee.
#pragma once

#include "referee.hpp"

namespace nearwire::fleet {

struct Played {
  Findings findings;
  std::string story;  // the faults, a line for each
};

enum class Repertoire {
  kFaults,
  kLives,  // also the awkward ways in which VMs start, stop and move
};

// The same seed gives the same run.
Played play_schedule(size_t hosts, uint64_t seed, Repertoire repertoire = Repertoire::kFaults);

}  // namespace nearwire::fleet
