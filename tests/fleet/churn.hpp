// A simulated fleet whose VMs each have 20 peers anywhere, and of which a tenth is replaced each minute. A
// new VM takes an address that has lately been free, whichever host had it.
#pragma once

#include "simulation.hpp"

namespace nearwire::fleet {

class Churn {
 public:
  // Each rate is for one host and a second. Packets count when they are sent, and when they are received.
  struct Costs {
    double packets = 0;
    double most_packets = 0;  // of any host
    double worst_second = 0;  // of the mean
    double last_second = 0;   // the same
    double cores = 0;         // without the kernel's work on each packet
    size_t errors = 0;        // on sockets whose peers have died
    size_t late_errors = 0;   // of those, and of the ones that are overdue
    Time slowest{};
    size_t false_resets = 0;
    size_t false_verdicts = 0;
  };

  Churn(size_t hosts, size_t vms_per_host, uint64_t seed, size_t directory_hosts);

  // `event` comes first. Sockets whose hosts it parts do not count.
  Costs run(Time span, const std::function<void()>& event = {});
  void crash_host(size_t host);

  Simulation fleet;

 private:
  size_t any_living_vm();
  void connect(size_t vm, size_t peers);
  void replace_one();
  void count_errors(Costs& costs);
  [[nodiscard]] size_t verdicts() const;

  std::mt19937_64 random_;
  const size_t population_;
  size_t vms_;
  std::deque<size_t> free_;   // those that have died
  std::vector<size_t> owed_;  // the sockets whose errors have yet to be counted
  double replacements_ = 0;   // that are due
  size_t right_verdicts_ = 0;
};

}  // namespace nearwire::fleet
