// The faults of whole hosts.
#include "chaos/havoc.hpp"
#include "control/client.hpp"
#include "lab/faults.hpp"

namespace nearwire::chaos {
namespace {

constexpr std::chrono::seconds kLongestRestart{1};

}  // namespace

// With `close`, it also waits for migrations to end, so that the host's VMs stay the same.
Havoc::HostState& Havoc::hold_host(Dice& dice, bool close) {
  Guard guard(mutex_);
  HostState& state = pick(guard, hosts_, dice, [&](const HostState& host) {
    return !host.held && (!close || host.long_visitors == 0);
  });
  state.held = true;
  state.closed = close;
  changed_.wait(guard, [&] { return !close || state.visitors + state.starts == 0; });
  return state;
}

// VMs that are down count too, as they start again where they last were.
std::vector<uint32_t> Havoc::addresses_on(lab::Host host) const {
  std::vector<uint32_t> addresses;
  for (const lab::Vm vm : lab_.vms()) {
    if (lab_.host_of(vm) == host) addresses.push_back(address_of(vm));
  }
  return addresses;
}

// It does not wait for migrations to or from the host.
void Havoc::crash_host(Dice& dice) {
  HostState& host = hold_host(dice, false);
  Guard guard(mutex_);
  host.closed = true;
  changed_.wait(guard, [&] { return host.starts == 0; });
  ++host.crashes;
  ++host.agent_deaths;
  std::vector<VmState*> endangered;
  for (VmState& vm : vms_) {
    if (vm.host == host.host || (vm.use == VmState::Use::kMoving && vm.heading_for == host.host))
      ++endangered.emplace_back(&vm)->endangered;
  }
  guard.unlock();

  std::vector<VmState*> victims;
  attempt([&] {
    std::unique_lock no_vm_crash(host_crash_);
    Fault fault{FaultKind::kHostCrash, {now()}, {}};
    const lab::Crash crash = lab::crash(lab_, host.host);
    fault.during.end = now();
    fault.at = time_of(crash);
    fault.note = host.host.name();
    update([&] {
      for (const lab::Vm vm : crash.vms) {
        fault.addresses.push_back(address_of(vm));
        VmState& state = vms_.at(vm.number - vms_.front().vm.number);
        if (!std::exchange(state.dead, true)) victims.push_back(&state);
      }
      for (VmState* vm : std::exchange(endangered, {})) --vm->endangered;
    });
    no_vm_crash.unlock();
    timeline_.add(fault);
    stay_down(dice);
    lab::start(lab_, host.host);
  });
  update([&] { host.held = host.closed = false; });
  std::vector<std::jthread> revivals;
  revivals.reserve(victims.size());
  for (VmState* victim : victims) revivals.emplace_back([this, victim] { revive(*victim); });
}

// The fault lasts until the next worker answers, and that one may be killed before it does.
void Havoc::kill_agent(Dice& dice) {
  HostState& host = hold_host(dice, false);
  update([&] { ++host.agent_deaths; });
  Fault fault{FaultKind::kAgentKill, {now()}, addresses_on(host.host)};
  attempt([&] { lab::kill_agent(lab_, host.host); });
  update([&] { host.held = false; });
  try {
    std::ignore = control::Client(lab_.agent_folder(host.host), kLongestRestart).status();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): another fault has come in between
  }
  fault.during.end = now();
  fault.note = host.host.name();
  timeline_.add(fault);
}

// A partition, or an agent that is frozen or cut off: either too short to be taken for a crash, or long
// enough.
void Havoc::cut_off_host(Dice& dice, FaultKind kind) {
  HostState& host = hold_host(dice, true);
  const auto set = [&](bool cut) {
    if (kind == FaultKind::kPartition) return lab::set_partitioned(lab_, host.host, cut);
    if (kind == FaultKind::kAgentCut) return lab::set_agent_cut_off(lab_, host.host, cut);
    lab::set_paused(lab_, host.host, cut);
  };
  Fault fault{kind, {now()}, addresses_on(host.host)};
  fault.note = host.host.name();
  attempt([&] {
    set(true);
    sleep_until(now() + (dice.chance(50) ? dice.between(100, 700) : dice.between(2000, 5000)) * kMillisecond);
    set(false);
  });
  fault.during.end = now();
  timeline_.add(fault);
  update([&] { host.held = host.closed = false; });
}

}  // namespace nearwire::chaos
