// Finds a good placement by simulated annealing. journal/advice.md says why, and how good it is.
#pragma once

#include <functional>

#include "advice/placement.hpp"

namespace nearwire::advice {

struct Search {
  size_t most_moves;
  double effort = 1;                          // its time goes with this
  std::function<void(double)> progress = {};  // hears a share from 0 to 1
};

// The same problem always gets the same answer.
Placement find_placement(const Problem& problem, const Search& search);

}  // namespace nearwire::advice
