#pragma once

#include "bench/meter.hpp"
#include "larkspur/plan.hpp"
#include "larkspur/service.hpp"

namespace nearwire::bench {

// Larkspur in every VM of a rig, on the rig's path. Any wrong byte or lost call is an exception.
class Mesh {
 public:
  // Returns when every connection is made.
  Mesh(const Rig& rig, const larkspur::Shape& shape);

  void set_load(const larkspur::Load& load);
  // Stops the load, and returns when every request has been answered.
  void drain();
  // Measures the load that is running.
  Figures measure(Seconds time);
  // Drains, then ends every process.
  void finish();

  uint64_t verified_bytes() const { return verified_bytes_; }

 private:
  void ask_for_reports();
  larkspur::Report read_reports();

  const Rig& rig_;
  std::vector<std::unique_ptr<Process>> services_;
  uint64_t verified_bytes_ = 0;
};

}  // namespace nearwire::bench
