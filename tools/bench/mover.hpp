#pragma once

#include <future>

#include "bench/meter.hpp"
#include "lab/migration.hpp"

namespace nearwire::bench {

// How many migrations there were, and the median and worst of their times.
Figures figures_of(const std::vector<lab::MigrationReport>& reports);

struct Moves {
  double per_minute = 0;
  std::vector<lab::Vm> vms;  // to choose from
  uint64_t seed = 0;
  bool time_returns = false;  // how long a returning VM takes to have 90% of its bytes on rings
};

// Migrates in the background: a random VM to another host, then that VM home again, so that the placement and
// its local share last. The times depend on the seed alone, unless migrations take longer than the gaps.
class Mover {
 public:
  Mover(const Rig& rig, Moves moves);
  Mover(const Mover&) = delete;
  Mover& operator=(const Mover&) = delete;
  ~Mover() { stop_ = true; }

  // Returns once every VM is home, with the medians and worst cases.
  Figures finish();

 private:
  void run();
  void move(lab::Vm vm, lab::Host to);
  void wait_for_turn();
  void time_return(lab::Vm vm, lab::Host host);

  const Rig& rig_;
  const Moves moves_;
  std::chrono::time_point<Clock, Seconds> next_ = Clock::now();
  std::vector<lab::MigrationReport> reports_;
  std::vector<double> returns_ms_;
  std::atomic<bool> stop_ = false;
  std::future<void> done_;  // last, so that its thread ends first
};

}  // namespace nearwire::bench
