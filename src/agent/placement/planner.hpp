// Chooses the home cores of a host's processes. It makes no system call, so tests can drive it.
//
// A host that is well below saturation spreads its services over every core, and then spends most of its CPU
// time waking idle cores and refilling their caches. The same work costs far less on a few busy cores. So the
// planner gathers processes on as few cores as their measured load needs, and leaves the rest idle:
//
// - The cores in use are the hearth. It grows at once when a core is full. Otherwise it changes only after
//   the load has stayed high or low.
// - Each process gets one core of the hearth, or several if it needs more than one.
// - A process keeps its home unless a move evens out the load, since a move empties its caches.
// - The longer the processes' turns, the less of each core they may fill. A turn then waits about as long for
//   its core whatever the work is.
// - One free core stays out of the hearth, for the host's other work. When the load outgrows the rest, nobody
//   has a home.
// - The exception is a mesh of many small processes with short turns, which gets far more done at home even
//   on a full host. Its hearth is then overfull. On a host of four to six cores, it takes the last one too.
// - Threaded processes, and those with long turns, gain by keeping to a core and little by sharing it.
//   Their hearth is as wide as it can be.
// - A mesh of threaded processes keeps its homes on a full host too, on every core, but each may still leave.
// - A crowd of many more processes than cores shares one home, the whole hearth, until the host is full.
//   If its bytes mostly use TCP, it takes the last core too when it needs that, on a host of any size.
//
// A process's weight in every choice is the CPU time that the kernel measured, so none can steer another
// except by really working. journal/sizing-the-hearth.md has the measurements behind the constants.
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
  double ring_share = 1;       // of the bytes that it has written lately
};

// Plans for processes that may all run on the same cores.
class Planner {
 public:
  // Of two cores that are about as idle, the planner takes the earlier in `cores`.
  // The hearth begins as the homes that the `settled` have already, from an earlier agent.
  explicit Planner(std::vector<uint32_t> cores, std::span<const Dweller> settled = {});

  // `idle` gives each core's share of idle time, by core number, over the time that the loads cover.
  void plan(std::vector<Dweller>& dwellers, std::span<const double> idle);

  [[nodiscard]] bool is_overfull() const { return is_overfull_; }

 private:
  bool share_hearth(std::vector<Dweller>& dwellers, std::span<const double> idle, size_t most);
  bool grow_and_settle(std::vector<Dweller>& dwellers, std::span<const double> idle, size_t wanted,
                       size_t most);
  void leave_occupied_core(const std::vector<Dweller>& dwellers, std::span<const double> idle);
  void add_core(std::span<const double> idle);
  void shrink_if_roomy(std::vector<Dweller>& dwellers);

  std::vector<uint32_t> cores_;
  std::vector<uint32_t> hearth_;  // oldest first
  int roomy_plans_ = 0;           // plans in a row at which a smaller hearth would have done
  int tight_plans_ = 0;           // plans in a row at which the hearth was too small
  int occupied_plans_ = 0;        // plans in a row at which other work took much of a core of the hearth
  double last_load_ = 0;
  double wide_load_ = 0;      // the last for which a wide hearth was planned. It fades with each plan
  bool is_shared_ = false;    // every home is the whole hearth
  bool is_overfull_ = false;  // as of the last plan
};

}  // namespace nearwire::agent
