#include "lab/faults.hpp"

#include <fcntl.h>

#include <csignal>

#include "base/error.hpp"
#include "base/files.hpp"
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
  network::set_loss(lab, host, percent);
}

void set_parted(const Lab& lab, Host one, Host other, bool parted) {
  network::set_parted(lab, one, other, parted);
}

void set_agent_cut_off(const Lab& lab, Host host, bool cut_off) {
  const Lock lock = lab.lock(host);
  lab.running(host);
  network::set_agents_link(lab, host, !cut_off);
}

void set_slow_link(const Lab& lab, Host host, const SlowLink& link, bool slow) {
  network::set_slow_link(lab, host, link, slow);
}

sockets::Tap tap_slow_link(const Lab& lab, Host host, const SlowLink& link) {
  return network::tap_slow_link(lab, host, link);
}

void shift_clock(const Lab& lab, Host host, std::chrono::seconds shift) {
  const int64_t seconds = shift.count();
  base::write_file(lab.clock_file(host), {reinterpret_cast<const char*>(&seconds), sizeof seconds});
}

void set_disk_full(const Lab& lab, bool full) {
  if (!lab.plan().rigged) base::fail("this lab's agents have no disk of their own to fill");
  const std::filesystem::path filler = lab.folder() / "hosts" / "filler";
  std::filesystem::remove(filler);
  if (!full) return;
  const base::Descriptor file = base::open_file(filler, O_WRONLY | O_CREAT);
  const std::string page(4096, '\0');
  while (write(file.get(), page.data(), page.size()) > 0) {
  }
}

}  // namespace nearwire::lab
