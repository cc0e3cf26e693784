// What a stretch of work cost.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/rig.hpp"
#include "larkspur/report.hpp"

namespace nearwire::bench {

// Numbers by name, in the order in which they are shown.
using Figures = nlohmann::ordered_json;

// Bytes that programs under Nearwire have written so far.
struct Carried {
  double rings = 0;
  double tcp = 0;

  // From "totals" in an agent's status.
  static Carried from(const nlohmann::json& totals);
  double ring_share_since(const Carried& before) const;
};

// Starts when it is made. CPU time is counted in two ways:
// - `cpu` is all the time that the rig's cores were not idle. That includes interrupts, kernel threads and
// the
//   way into and out of idleness, but also any other program on those cores.
// - `cgroup` is the time of the lab's own processes, in user and kernel mode, whatever else is running.
class Meter {
 public:
  explicit Meter(const Rig& rig);

  // Ends the stretch, ahead of the work of collecting its counts.
  void stop();
  Figures figures(const larkspur::Report& report) const;

 private:
  struct Reading {
    explicit Reading(const Rig& rig);

    Seconds idle;
    Seconds cgroup;
    Clock::time_point time = Clock::now();
  };

  const Rig& rig_;
  Carried carried_;
  Reading start_;
  Reading end_;
};

// The pages that the kernel holds for the memfds mapped in the lab.
double shared_mib(const Rig& rig);
// That, and the page tables of all its processes.
Figures memory_figures(const Rig& rig);

}  // namespace nearwire::bench
