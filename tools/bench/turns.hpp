// Lets the paths of a round take short turns on the same cores.
//
// A shared machine's speed drifts by a tenth within seconds, which hides a difference of a few percent
// between paths that run one after another. So each path gets a process and a lab of its own, and all stay up
// for the whole round. Only one process runs at a time.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>

namespace nearwire::bench {

using Job = std::function<nlohmann::ordered_json()>;

// Runs each job in a child process, and returns their results. The order of turns is shuffled in each pass.
// Throws the first error of any job.
std::vector<nlohmann::ordered_json> take_turns(const std::vector<Job>& jobs, uint64_t seed);

// For a job. Returns at the start of its next turn.
void end_turn();

}  // namespace nearwire::bench
