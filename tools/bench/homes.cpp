#include "bench/homes.hpp"

#include <map>

#include "lab/cgroup.hpp"
#include "lab/process.hpp"

namespace nearwire::bench {

std::vector<Seconds> cpu_times(const Rig& rig) {
  std::vector<Seconds> times;
  for (const lab::Vm vm : rig.vms()) times.emplace_back(lab::Cgroup(rig.lab().cgroup(vm.name())).cpu_time());
  return times;
}

void give_homes(const Rig& rig, const std::vector<Seconds>& weights, size_t count, bool as_batch) {
  std::vector<lab::Vm> vms = rig.vms();
  std::ranges::sort(vms, std::greater(), [&](lab::Vm vm) { return weights[vm.number]; });
  std::map<int, Seconds> burdens;  // by CPU
  for (const lab::Vm vm : vms) {
    Cpus cpus = rig.cpus_of(vm);
    if (count > 0) {
      cpus.resize(count);
      cpus = {std::ranges::min(cpus, {}, [&](int cpu) { return burdens[cpu]; })};
      burdens[cpus[0]] += weights[vm.number];
    }
    for (const pid_t process : lab::Cgroup(rig.lab().cgroup(vm.name())).processes()) {
      for (const pid_t thread : lab::threads_of(process)) {
        confine(thread, cpus);
        if (as_batch) set_batch_policy(thread, count > 0);
      }
    }
  }
}

}  // namespace nearwire::bench
