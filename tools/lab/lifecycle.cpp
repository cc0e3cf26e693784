#include "lab/lifecycle.hpp"

#include <fcntl.h>

#include <csignal>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/precedence.hpp"
#include "lab/agents.hpp"
#include "lab/cgroup.hpp"
#include "lab/daemon.hpp"
#include "lab/migration.hpp"
#include "lab/network.hpp"
#include "lab/wait.hpp"

namespace nearwire::lab {
namespace {

using namespace std::chrono_literals;

// Links change under one lock for the whole machine, and a migration needs it while its VM is frozen. So
// those who hold it here make haste, and few of them queue for it.
constexpr size_t kMostDestroyedAtOnce = 2;

// The caller holds the VM's lock.
void mark_ended(const Lab& lab, Vm vm, State state) {
  VmRecord record = lab.record(vm);
  record.state = state;
  record.origin = -1;
  record.paused = false;
  lab.save(vm, record);
}

// The caller holds the VM's lock. Frozen first, its processes do not see one another die.
void destroy(const Lab& lab, Vm vm) {
  const base::Haste haste;
  const Cgroup cgroup(lab.cgroup(vm.name()));
  cgroup.begin_freeze();
  Cgroup(lab.anchor_cgroup(vm)).destroy();  // it has no socket, and links may wait long for the kernel's lock
  network::remove_vm(lab, vm);
  cgroup.kill();
  cgroup.thaw();
}

void start_anchor(const Lab& lab, Vm vm) {
  create_directory(lab.anchor_cgroup(vm));
  start_daemon({"/bin/sleep", "infinity"}, lab.anchor_cgroup(vm),
               base::open_file("/dev/null", O_WRONLY).get());
}

// A VM belongs to both hosts while it migrates, unless its link has yet to move.
std::vector<Vm> vms_that_die_with(const Lab& lab, Host host) {
  std::vector<Vm> vms = lab.vms();
  std::erase_if(vms, [&](Vm vm) {
    const VmRecord record = lab.record(vm);
    return record.state != State::kRunning || (record.host != host.number && record.origin != host.number);
  });
  return vms;
}

}  // namespace

void start(const Lab& lab, Vm vm, std::optional<Host> where) {
  const Lock turn = lab.take_turn(vm.name());
  VmRecord record = lab.record(vm);
  if (record.state == State::kRunning) base::fail("{} is already running", vm.name());
  const Host host = where.value_or(Host{record.host});
  lab.running(host);
  {
    const Lock lock = lab.lock(vm);
    destroy(lab, vm);  // whatever an interrupted command left
  }
  try {
    // Never in haste: a write to a network sysctl spins for the kernel's lock, and would starve its holder.
    network::add_vm(lab, vm, host);
    start_anchor(lab, vm);
    // The link stays cut until the agent has answered, so that no peer takes this VM for the last one.
    record.incarnation = Agent(lab, host).add(vm);
    record.state = State::kRunning;
    record.host = host.number;
    const Lock lock = lab.lock(vm);
    const Lock host_lock = lab.lock(host);
    lab.running(host);
    network::connect(lab, vm, host);
    lab.save(vm, record);
  } catch (...) {
    destroy(lab, vm);
    throw;
  }
}

void start(const Lab& lab, Host host) {
  const Lock turn = lab.take_turn(host.name());
  if (lab.record(host).state == State::kRunning) base::fail("{} is already running", host.name());
  remove_agents_state(lab.agent_folder(host));
  network::add_host(lab, host);
  start_agent(lab, host);
  const Lock lock = lab.lock(host);
  lab.save(host, {.state = State::kRunning});
}

void stop(const Lab& lab, Vm vm) {
  const Lock turn = take_settled_turn(lab, vm);
  const Cgroup cgroup(lab.cgroup(vm.name()));
  Host host{};
  {
    const Lock lock = lab.lock(vm);
    host = Host{lab.running(vm).host};
    network::connect(lab, vm, host);  // it may have been paused
    cgroup.thaw();
  }
  const bool idle = cgroup.processes().empty();
  cgroup.signal(SIGTERM);
  cgroup.signal(SIGCONT);
  if (!cgroup.wait_until_empty(2s)) cgroup.kill();
  if (!idle) std::this_thread::sleep_for(50ms);  // for its kernel to send the last bytes and FINs
  Agent(lab, host).ended(vm);
  const Lock lock = lab.lock(vm);
  mark_ended(lab, vm, State::kStopped);
  destroy(lab, vm);
}

void stop(const Lab& lab, Host host) {
  const Lock turn = lab.take_turn(host.name());
  lab.running(host);
  while (true) {
    for_each_at_once(lab.vms_on(host), [&](Vm vm) { stop(lab, vm); });
    const Lock lock = lab.lock(host);
    if (!lab.vms_on(host).empty()) continue;  // one arrived meanwhile
    lab.save(host, {.state = State::kStopped});
    break;
  }
  const Cgroup agent(lab.cgroup(host.name()));
  agent.thaw();
  agent.signal(SIGINT);
  if (!agent.wait_until_empty(2s)) agent.kill();
  network::remove_host(lab, host);
  remove_agents_state(lab.agent_folder(host));
}

Crash crash(const Lab& lab, Vm vm) {
  const base::Haste haste;
  const Lock lock = lab.lock(vm);
  lab.running(vm);
  Cgroup(lab.cgroup(vm.name())).begin_freeze();
  network::cut(lab, vm);  // until then it is only paused, as its kernel answers
  Crash done{std::chrono::system_clock::now(), {vm}};
  mark_ended(lab, vm, State::kCrashed);
  destroy(lab, vm);
  return done;
}

Crash crash(const Lab& lab, Host host) {
  const base::Haste haste;
  const Lock turn = lab.take_turn(host.name());
  Crash done;
  {
    // No VM arrives or leaves without this lock, nor after the record has changed.
    const Lock lock = lab.lock(host);
    lab.running(host);
    done.vms = vms_that_die_with(lab, host);
    lab.save(host, {.state = State::kCrashed});
    Cgroup(lab.cgroup(host.name())).begin_freeze();
    for (const Vm vm : done.vms) Cgroup(lab.cgroup(vm.name())).begin_freeze();
    network::set_uplink(lab, host, false);
    done.at = std::chrono::system_clock::now();
    // For a VM that is migrating, this is all that its other host sees. Taking the VMs apart can take
    // seconds.
    for (const Vm vm : done.vms) Cgroup(lab.anchor_cgroup(vm)).begin_kill();
  }
  Cgroup(lab.cgroup(host.name())).kill();
  // Parting holds a VM's lock while it waits for the VM's threads, which are now frozen.
  for (const Vm vm : done.vms) {
    const VmRecord record = lab.record(vm);
    if (record.moving() && record.host == host.number) Cgroup(lab.cgroup(vm.name())).begin_kill();
  }
  for (const Vm vm : done.vms) {
    const Lock lock = lab.lock(vm);
    // One whose link has moved on is not behind the uplink, and its kernel would go on answering.
    if (const VmRecord record = lab.record(vm); record.state == State::kRunning && record.host != host.number)
      network::cut(lab, vm);
    mark_ended(lab, vm, State::kCrashed);
  }
  for_each_at_once(
      done.vms,
      [&](Vm vm) {
        const Lock lock = lab.lock(vm);
        if (lab.record(vm).state == State::kCrashed) destroy(lab, vm);
      },
      kMostDestroyedAtOnce);
  network::remove_host(lab, host);
  remove_agents_state(lab.agent_folder(host));
  return done;
}

}  // namespace nearwire::lab
