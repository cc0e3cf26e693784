#pragma once

#include <functional>

#include "bench/scenario.hpp"

namespace nearwire::bench {

std::vector<Scenario> scenarios();

// Returns {"version", "scenario", "machine", "seeds", "rows"}. A row is {"name", "cpus", "paths": {PATH:
// [each round's figures]}}, and is also given to `on_row` as soon as it is complete. Among the figures,
// "turn" is the path's place in that round's order.
nlohmann::ordered_json run(const Settings& settings,
                           const std::function<void(const nlohmann::ordered_json&)>& on_row);

}  // namespace nearwire::bench
