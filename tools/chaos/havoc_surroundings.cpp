// The faults that end nothing and cut no VM off: of the network's quality, of what an agent depends on, and
// of a program's limits. Each can meet any other fault.
#include <future>

#include "chaos/confinement.hpp"
#include "chaos/havoc.hpp"
#include "chaos/stalls.hpp"
#include "lab/faults.hpp"

namespace nearwire::chaos {
namespace {

constexpr int64_t kMostLoss = 20;  // percent
constexpr int64_t kBytesPerMbit = 125'000;
constexpr int64_t kLongestClockStep = 400 * 86'400;  // seconds
constexpr int kStalledSockets = 8;

Time a_while(Dice& dice) {
  return dice.between(1000, 5000) * kMillisecond;
}

void wait_a_while(Dice& dice) {
  sleep_until(now() + a_while(dice));
}

// Goes on until `end`, and for one reading at least.
void note_crossings(const sockets::Tap& tap, Time end, QueueLog& log) {
  constexpr Time kBetweenReadings = 20 * kMillisecond;
  do {
    sleep_until(now() + kBetweenReadings);
    std::set<std::pair<sockets::Address, sockets::Address>> pairs;
    tap.receive([&](const sockets::Tap::Packet& packet) {
      if (packet.from.is_v4()) pairs.emplace(packet.from, packet.to);
    });
    for (const auto& [from, to] : pairs)
      log.crossings.push_back({now(), parse_address(from.text()), parse_address(to.text())});
  } while (now() < end);
}

}  // namespace

// VMs come and go meanwhile, and each that is on one of the hosts at some time counts as hit.
void Havoc::disturb(FaultKind kind, const std::vector<HostState*>& hosts, std::string note,
                    const std::function<void()>& action, const QueueLog* queue) {
  std::set<uint32_t> hit;
  update([&] {
    for (HostState* host : hosts) {
      host->visited_by.push_back(&hit);
      std::ranges::copy(addresses_on(host->host), std::inserter(hit, hit.end()));
    }
    // One that is on its way may be on either host.
    for (const VmState& vm : vms_) {
      const auto concerns = [&](const HostState* host) {
        return host->host == vm.host || host->host == vm.heading_for;
      };
      if (vm.use == VmState::Use::kMoving && std::ranges::any_of(hosts, concerns))
        hit.insert(address_of(vm.vm));
    }
  });
  Fault fault{kind, {now()}, {}, 0, 0, std::move(note)};
  attempt(action);
  fault.during.end = now();
  update([&] {
    for (HostState* host : hosts) {
      std::erase(host->visited_by, &hit);
      host->disturbances.erase(kind);
    }
  });
  if (queue != nullptr) fault.queue = *queue;
  fault.addresses.assign(hit.begin(), hit.end());
  timeline_.add(fault);
}

Havoc::HostState& Havoc::pick_undisturbed(Dice& dice, FaultKind kind) {
  Guard guard(mutex_);
  HostState& host =
      pick(guard, hosts_, dice, [&](const HostState& each) { return !each.disturbances.contains(kind); });
  host.disturbances.insert(kind);
  return host;
}

void Havoc::lose_packets(Dice& dice) {
  HostState& host = pick_undisturbed(dice, FaultKind::kLoss);
  const int64_t percent = dice.between(1, kMostLoss);
  disturb(FaultKind::kLoss, {&host}, fmt::format("{}% at {}", percent, host.host.name()), [&] {
    lab::set_loss(lab_, host.host, static_cast<double>(percent));
    sleep_until(now() + dice.between(1000, 4000) * kMillisecond);
    lab::set_loss(lab_, host.host, 0);
  });
}

// The workload's own traffic fills the queue.
void Havoc::slow_link(Dice& dice) {
  HostState& host = pick_undisturbed(dice, FaultKind::kQueue);
  const lab::SlowLink slow{dice.chance(50), static_cast<int64_t>(dice.scaled(2, 40)) * kBytesPerMbit,
                           std::chrono::milliseconds(dice.between(300, 2500))};
  const std::string note =
      fmt::format("{} Mbit/s and {} ms {} {}", slow.bytes_per_second / kBytesPerMbit,
                  slow.longest_wait.count(), slow.outward ? "out of" : "into", host.host.name());
  QueueLog log{host.host.number, slow.outward, slow.longest_wait.count() * kMillisecond};
  const auto slow_down = [&] {
    const sockets::Tap tap = lab::tap_slow_link(lab_, host.host, slow);
    lab::set_slow_link(lab_, host.host, slow, true);
    note_crossings(tap, now() + a_while(dice), log);
    // Removing the queue can wait for the machine's other changes of links.
    auto removal = std::async(std::launch::async, [&] { lab::set_slow_link(lab_, host.host, slow, false); });
    while (removal.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
      note_crossings(tap, now(), log);
    removal.get();
  };
  disturb(FaultKind::kQueue, {&host}, note, slow_down, &log);
}

// A third host is kept from all faults that would stop it from hearing both, so no reset has an excuse.
void Havoc::split_hosts(Dice& dice) {
  Guard guard(mutex_);
  std::vector<HostState*> trio;
  const auto is_free = [](const HostState& host) { return !host.held; };
  if (hosts_.size() < 3 ||
      !changed_.wait_for(guard, kPatience, [&] { return std::ranges::count_if(hosts_, is_free) >= 3; }))
    return;
  while (trio.size() < 3) trio.emplace_back(&pick(guard, hosts_, dice, is_free))->held = true;
  guard.unlock();
  disturb(FaultKind::kSplit, {trio[0], trio[1]},
          fmt::format("{} and {}, both heard by {}", trio[0]->host.name(), trio[1]->host.name(),
                      trio[2]->host.name()),
          [&] {
            lab::set_parted(lab_, trio[0]->host, trio[1]->host, true);
            wait_a_while(dice);
            lab::set_parted(lab_, trio[0]->host, trio[1]->host, false);
          });
  update([&] {
    for (HostState* host : trio) host->held = false;
  });
}

// The step stays, also through the host's reboots.
void Havoc::step_clock(Dice& dice) {
  if (!lab_.plan().rigged) return;
  HostState& host = pick_undisturbed(dice, FaultKind::kClockStep);
  const std::chrono::seconds shift(static_cast<int64_t>(dice.scaled(1, kLongestClockStep)) *
                                   (dice.chance(50) ? 1 : -1));
  disturb(FaultKind::kClockStep, {&host}, fmt::format("{} is {} s off", host.host.name(), shift.count()),
          [&] { lab::shift_clock(lab_, host.host, shift); });
}

// The host is held, since the lab could not take it apart meanwhile.
void Havoc::stall_agents_files(Dice& dice, FaultKind kind) {
  if (!lab_.plan().agents) return;
  HostState& host = hold_host(dice, false);
  disturb(kind, {&host}, host.host.name(), [&] {
    Stalls stalls;
    kind == FaultKind::kLogStall ? stalls.stall_file(lab_.log(host.host))
                                 : stalls.stall_folder(lab_.agent_folder(host.host));
    wait_a_while(dice);
  });
  update([&] { host.held = false; });
}

// All the agents of a lab share one disk.
void Havoc::fill_disk(Dice& dice) {
  if (!lab_.plan().rigged) return;
  const std::lock_guard one_at_a_time(full_disk_);
  disturb(FaultKind::kFullDisk, {}, "", [&] {
    lab::set_disk_full(lab_, true);
    attempt([&] { kill_agent(dice); });  // only one that starts writes to that disk
    wait_a_while(dice);
    lab::set_disk_full(lab_, false);
  });
}

// Its sockets seem to be connected to other VMs, so that their crashes send the agent to those locks.
void Havoc::stall_vm(Dice& dice) {
  std::vector<sockets::Address> peers;
  while (peers.size() < kStalledSockets)
    peers.push_back(sockets::Address::parse(dice.one_of(vms_).vm.ipv4()));
  hinder_vm(dice, FaultKind::kVmStall, [&](lab::Vm vm, const auto&) {
    Stalls stalls;
    for (const sockets::Address& peer : peers) stalls.stall_socket(lab_.netns(vm.name()), peer);
    wait_a_while(dice);
  });
}

// Once it has its limits the VM goes on migrating, which is when its programs need most.
void Havoc::confine_program(Dice& dice, FaultKind kind) {
  hinder_vm(dice, kind, [&](lab::Vm vm, const auto& let_go) {
    const pid_t process = workload_.stream_process(vm, static_cast<int>(dice.below(settings_.programs)));
    if (process == 0) return;
    if (kind == FaultKind::kRlimits) {
      const TightRlimits limits(process);
      let_go();
      wait_a_while(dice);
      timeline_.add({{"observed", {{"most_rlimits_lowered", limits.count()}}}});
    } else {
      const TightMemory limit(process, lab_.cgroup(vm.name()));
      let_go();
      wait_a_while(dice);
      timeline_.add({{"observed", {{"most_bytes_under_a_memory_limit", limit.charged()}}}});
    }
  });
}

void Havoc::hinder_vm(Dice& dice, FaultKind kind, const Hindrance& action) {
  VmState& state = hold_vm(dice);
  HostState& host = state_of(state.host);
  bool is_held = true;
  const auto let_go = [&] {
    if (!std::exchange(is_held, false)) return;
    update([&] {
      state.use = VmState::Use::kFree;
      --host.starts;
    });
  };
  Fault fault{kind, {now()}, {address_of(state.vm)}};
  attempt([&] { action(state.vm, let_go); });
  fault.during.end = now();
  timeline_.add(fault);
  let_go();
}

}  // namespace nearwire::chaos
