#include "lab/faults.hpp"

#include <csignal>

#include "base/error.hpp"
#include "lab/agents.hpp"
#include "lab/cgroup.hpp"
#include "lab/migration.hpp"
#include "lab/network.hpp"
#include "lab/wait.hpp"

namespace nearwire::lab {

void set_paused(const Lab& lab, Vm vm, bool paused) {
  const Lock turn = take_settled_turn(lab, vm);
  const Lock lock = lab.lock(vm);
  VmRecord record = lab.running(vm);
  record.paused = paused;
  lab.save(vm, record);
  const Host host{record.host};
  const Cgroup cgroup(lab.cgroup(vm.name()));
  if (paused) cgroup.freeze();
  network::connect(lab, vm, host, !paused);
  if (!paused) cgroup.thaw();
}

void set_paused(const Lab& lab, Host host, bool paused) {
  const Lock lock = lab.lock(host);
  lab.running(host);
  const Cgroup cgroup(lab.cgroup(host.name()));
  if (paused) {
    cgroup.freeze();
  } else {
    cgroup.thaw();
  }
}

void kill_agent(const Lab& lab, Host host) {
  lab.running(host);
  // The last one killed may not have been replaced yet.
  const bool killed = wait_until(std::chrono::seconds(5), [&] {
    const pid_t agent = agent_pid(lab, host);
    return agent != 0 && kill(agent, SIGKILL) == 0;
  });
  if (!killed) base::fail("{} has no agent running: see {}", host.name(), lab.log(host).string());
}

void set_partitioned(const Lab& lab, Host host, bool partitioned) {
  const Lock lock = lab.lock(host);
  HostRecord record = lab.running(host);
  record.partitioned = partitioned;
  lab.save(host, record);
  network::set_uplink(lab, host, !partitioned);
}

void set_loss(const Lab& lab, Host host, double percent) {
  if (!(percent >= 0 && percent <= 100)) base::fail("loss must be from 0 to 100 percent, not {}", percent);
  const Lock lock = lab.lock(host);
  lab.running(host);
  network::set_loss(lab, host, percent);
}

}  // namespace nearwire::lab
