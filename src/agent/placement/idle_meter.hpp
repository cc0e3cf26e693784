#pragma once

#include <chrono>
#include <vector>

namespace nearwire::agent {

// How idle each core has been, from /proc/stat. A tickless kernel times its idle periods exactly, though it
// reports them in hundredths of a second. Time that a hypervisor steals counts as idle. It is not other work
// of this machine's, and most of it is the wait for an idle core to be woken.
class IdleMeter {
 public:
  // Each core's share of idle time lately, by core number. The first call only starts the meter, and gives 0.
  const std::vector<double>& measure();

 private:
  std::chrono::steady_clock::time_point measured_at_;
  uint64_t readings_ = 0;
  std::vector<double> idle_seconds_;
  std::vector<double> shares_;
};

// Follows a figure that is measured once a plan, and damps its noise.
inline void smooth(double& figure, double measured) {
  figure += (measured - figure) / 2;
}

}  // namespace nearwire::agent
