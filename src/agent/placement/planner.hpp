// Chooses the home cores of a host's processes. It makes no system call, so tests can drive it.
//
// A host that is well below saturation spreads its services over every core, and then spends much of its CPU
// time waking idle cores. So the planner gathers processes on fewer cores, the hearth. One rule shapes it:
//
//     A turn may wait 30 us for its core, on average.
//
// With turns of length T, on cores that are busy for a share b of the time, in homes of k cores, that wait is
// about T * b^k / (1 - b). The hearth is the first of these that keeps to the rule:
//
// 1. The fewest cores of which each process has its own, if they stay half idle. It gets several only if it
//    needs them. A crowd of processes skips this step, since its bursts are over before any has seen them.
//    So does a light mesh until its turns are short.
// 2. Every core that may be a home, shared by all. The kernel then finds an idle one as it does for TCP, and
//    what is left of the gain comes from the policy.
//
// One free core stays out, for the host's other work. If nothing fits, nobody has a home. The rule has two
// exceptions:
//
// - Turns would wait in any case on a host that would be full without homes. So a mesh is then spread over
//   all cores.
// - Threads wake each other. So they gain by keeping to one core, and little by sharing it with another
//   process. A host that is mostly threaded is spread over all cores that may be homes. In a mesh, the other
//   processes then share them all, so that none waits behind a long turn while a core is idle.
//
// A process's weight in every choice is the CPU time that the kernel measured, so none can steer another
// except by really working. journal/homes-that-give-way.md has the measurements.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace nearwire::agent {

// One process that waits for rings. Loads are in cores: 0.5 is half of one core's time.
struct Dweller {
  double load = 0;
  std::vector<uint32_t> home;  // the planner reads and changes this
  double turn_rate = 0;        // turns a second. A turn is the work between two waits
  bool is_threaded = false;    // several of its threads use rings
};

// Plans for processes that may all run on the same cores.
class Planner {
 public:
  // Of two cores that are about as idle, the planner takes the earlier in `cores`.
  // The hearth begins as the homes that the `settled` have already, from an earlier agent.
  explicit Planner(std::vector<uint32_t> cores, std::span<const Dweller> settled = {});

  // `idle` gives each core's share of idle time, by core number, over the time that the loads cover.
  void plan(std::vector<Dweller>& dwellers, std::span<const double> idle);

  [[nodiscard]] bool is_overfull() const { return shape_.is_overfull; }
  [[nodiscard]] bool is_shared() const { return shape_.is_shared; }

 private:
  struct Shape {
    size_t cores = 0;
    bool is_shared = false;    // every home is the whole hearth
    bool is_overfull = false;  // leaving it gains nothing
    bool loops_share = false;  // only threaded processes have cores of their own

    bool operator==(const Shape&) const = default;
  };

  [[nodiscard]] Shape choose(const std::vector<Dweller>& dwellers, std::span<const double> idle,
                             double recent) const;
  void leave_occupied_core(const std::vector<Dweller>& dwellers, std::span<const double> idle);
  [[nodiscard]] std::vector<uint32_t> hearth_of(size_t size, std::span<const double> idle) const;

  std::vector<uint32_t> cores_;
  std::vector<uint32_t> hearth_;  // oldest first
  Shape shape_;
  bool is_threaded_ = false;  // from when threaded processes have half of the load, until they have a quarter
  double highest_work_ = 0;   // of late, as a load on one core
  int occupied_plans_ = 0;    // plans in a row at which other work took much of a core of the hearth
};

}  // namespace nearwire::agent
