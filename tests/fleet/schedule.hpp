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

// The same seed gives the same faults. Each `replay` of them has losses and clocks of its own.
Played play_schedule(size_t hosts, uint64_t seed, Repertoire repertoire = Repertoire::kFaults,
                     uint64_t replay = 0);

}  // namespace nearwire::fleet
