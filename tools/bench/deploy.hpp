#pragma once

#include <future>

#include "bench/shop.hpp"

namespace nearwire::bench {

// A rolling deploy in the background: it stops Larkspur's services one at a time, in an order that the seed
// decides, and starts each again in a fresh VM.
class Deploy {
 public:
  Deploy(const Rig& rig, const larkspur::Shape& shape, double percent_a_minute);
  Deploy(const Deploy&) = delete;
  Deploy& operator=(const Deploy&) = delete;
  ~Deploy() { stop_ = true; }

  // Returns once every service runs, and gives the new ones to the workload.
  Figures finish(Workload& workload);

 private:
  void run(const Rig& rig, const larkspur::Shape& shape, double percent_a_minute);

  Processes started_;
  std::vector<double> times_ms_;
  std::atomic<bool> stop_ = false;
  std::future<void> done_;  // last, so that its thread ends first
};

}  // namespace nearwire::bench
