#include "bench/deploy.hpp"

#include <random>

#include "base/error.hpp"

namespace nearwire::bench {

Deploy::Deploy(const Rig& rig, const larkspur::Shape& shape, double percent_a_minute) {
  if (percent_a_minute > 0 && shape.timeout_ms == 0) base::fail("--replacements needs a --timeout-ms");
  done_ = std::async(std::launch::async, &Deploy::run, this, std::cref(rig), shape, percent_a_minute);
}

Figures Deploy::finish(Workload& workload) {
  stop_ = true;
  done_.get();
  workload.add_servers(std::move(started_));
  Figures figures = Figures::object();
  if (!times_ms_.empty()) figures["replacements"] = times_ms_.size();
  summarise(figures, "replacement", times_ms_);
  return figures;
}

void Deploy::run(const Rig& rig, const larkspur::Shape& shape, double percent_a_minute) {
  std::vector<lab::Vm> vms = service_vms(rig);
  std::ranges::shuffle(vms, std::mt19937_64(shape.seed));
  std::chrono::time_point<Clock, Seconds> next = Clock::now();
  while (percent_a_minute > 0 && !stop_) {
    const lab::Vm vm = vms[started_.size() % vms.size()];
    times_ms_.push_back(milliseconds_for([&] {
      rig.nearwire({"lab", "stop", vm.name()});
      started_.push_back(revive_service(rig, shape, vm));
    }));
    next += Seconds(60 * 100 / percent_a_minute / static_cast<double>(vms.size()));
    pause_until(next, stop_);
  }
}

}  // namespace nearwire::bench
