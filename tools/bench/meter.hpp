// What a stretch of work cost.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/rig.hpp"
#include "larkspur/report.hpp"

namespace nearwire::bench {

// Numbers by name, in the order in which they are shown.
using Figures = nlohmann::ordered_json;

// Adds NAME_ms, the median of some times, and worst_NAME_ms. Adds nothing if there are none.
void summarise(Figures& figures, const std::string& name, std::vector<double> values);
double milliseconds_for(const std::function<void()>& work);

// Bytes that programs under Nearwire have written so far.
struct Carried {
  double rings = 0;
  double tcp = 0;

  // From "totals" in an agent's status.
  static Carried from(const nlohmann::json& totals);
  double ring_share_since(const Carried& before) const;
};

// The start of the names of the lab's cgroups for batch jobs, whose CPU time is not the services'.
inline constexpr std::string_view kBatchGroup = "batch";

// Starts when it is made. CPU time is counted in two ways, neither of which rests on samples taken at ticks,
// and the larger count is taken, since each has a blind spot:
// - `busy` is the time that the rig's cores were neither idle nor stolen by this machine's own hypervisor. It
// has
//   kernel threads, but also any other program on those cores. It lacks most of the cost of waking an idle
//   core.
// - `cgroup` is the time that the scheduler charges to the lab's processes, agents included, in user and
// kernel
//   mode and in the interrupts that hit them.
class Meter {
 public:
  // Without `asks_agents`, it leaves out the figures that only they know, and so causes them no work.
  explicit Meter(const Rig& rig, bool asks_agents = true);

  // Ends the stretch, ahead of the work of collecting its counts.
  void stop();
  // Goes on after a stop, and leaves out what happened since. That is for a lab that takes turns with others,
  // whose idle agents are in `busy`, so only `cgroup` counts from then on.
  void resume();
  Figures figures(const larkspur::Report& report) const;
  double first_vm_cores() const;

 private:
  // Sums from some time in the past.
  struct Reading {
    explicit Reading(const Rig& rig);

    Seconds agents{};
    Seconds batch{};
    Seconds first_vm{};
    Seconds cgroup{};
    KernelCounts kernel;
    Clock::time_point time;
  };

  const Rig& rig_;
  std::optional<Carried> carried_;
  Reading start_;
  Reading end_;
  bool has_resumed_ = false;
};

// The pages that the kernel holds for the memfds mapped in the lab.
double shared_mib(const Rig& rig);
// That, and the page tables of all its processes.
Figures memory_figures(const Rig& rig);

}  // namespace nearwire::bench
