// What the harness's own files share about the run under way.
#pragma once

#include <atomic>

#include "harness/suite.hpp"

namespace nearwire::differential {

struct Run {
  State state = State::kKernel;
  int family = AF_INET;
  int migrate_before = -1;  // a step's number
  Pair pair{-1, -1};
  pid_t process = 0;
  std::atomic<int> steps = 0;
  std::atomic<bool> state_reached =
      false;  // by the first `put`, or given up for a case that starts otherwise
};
inline Run run;

// Has the runner, outside, move this VM to the other host.
void migrate();

}  // namespace nearwire::differential
