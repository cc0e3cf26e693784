#include "simulation.hpp"

#include <arpa/inet.h>

namespace nearwire::fleet {
namespace {

Address address(uint32_t number) {
  const uint32_t raw = htonl(number);
  return Address::from(AF_INET, &raw);
}

std::chrono::nanoseconds processor_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

}  // namespace

Simulation::Simulation(size_t hosts, size_t vms_per_host, uint64_t seed) : random_(seed) {
  for (size_t host = 0; host < hosts; ++host) {
    machines.push_back({{{address(0xc0000000 + host), static_cast<uint16_t>(host + 1)}, random_()}});
  }
  for (size_t host = 0; host < hosts; ++host) {
    restart_agent(host);
    for (size_t vm = 0; vm < vms_per_host; ++vm) start_vm(vm * hosts + host, host);
    at(now + Time(random_() % Detector::kHeartbeat.count()), [this, host] { tick(host); });
    run(10ms);
  }
  run(3s);
}

Key Simulation::key(size_t vm) {
  return {0, address(0x0a000000 + vm)};
}

void Simulation::run(Time span) {
  const Time end = now + span;
  while (!events_.empty() && events_.begin()->first <= end) {
    const auto due = events_.extract(events_.begin());
    now = due.key();
    for (const auto& action : due.mapped()) action();
  }
  now = end;
}

void Simulation::start_vm(size_t vm, size_t host) {
  const Resident resident{{key(vm)}, static_cast<uint64_t>(now.count()), {}};
  machines[host].vms[key(vm)] = resident;
  step(host, [&](Node& node) { node.welcome(resident, now.count() * 1000, now); });
}

void Simulation::crash_vm(size_t vm, size_t host) {
  const Resident resident = machines[host].vms.extract(key(vm)).mapped();
  step(host, [&](Node& node) { node.directory().end(resident, Fate::kDead, now); });
}

Time Simulation::migrate(size_t vm, size_t from, size_t to) {
  const Resident resident = machines[from].vms.extract(key(vm)).mapped();
  machines[to].vms[key(vm)] = resident;
  step(from, [&](Node& node) { node.directory().release(resident); });
  Time silence_from{};
  step(to, [&](Node& node) { silence_from = node.welcome(resident, now.count() * 1000, now); });
  return silence_from;
}

void Simulation::lose_in_transit(size_t vm, size_t host) {
  const Resident resident = machines[host].vms.at(key(vm));
  step(host, [&](Node& node) {
    node.directory().release(resident);
    node.report_missing(*node.directory().find(key(vm)), now);
  });
}

void Simulation::restart_agent(size_t host) {
  Machine& machine = machines[host];
  std::vector<Endpoint> seeds;
  for (size_t seed = 0; seed < std::min<size_t>(3, machines.size()); ++seed)
    seeds.push_back(machines[seed].host.endpoint);
  machine.agent.emplace(machine.host, secret_, seeds, random_());
  machine.paused = false;
  machine.backlog.clear();
  step(host, [&](Node& node) {
    for (const auto& [unused, vm] : machine.vms) node.welcome(vm, 0, now);
  });
}

void Simulation::crash_host(size_t host) {
  machines[host].powered = false;
  machines[host].agent.reset();
  machines[host].vms.clear();
}

void Simulation::reboot(size_t host) {
  machines[host].powered = true;
  machines[host].host.boot = random_();
  restart_agent(host);
}

void Simulation::resume_agent(size_t host) {
  machines[host].paused = false;
  for (const auto& action : std::exchange(machines[host].backlog, {})) action();
}

void Simulation::deliver(const Node::Datagram& datagram) {
  const size_t host = index_of(datagram.to);
  ++machines[host].packets;
  if (!machines[host].paused) return step(host, [&](Node& node) { node.receive(datagram.bytes, now, now); });
  machines[host].backlog.emplace_back([this, host, datagram, arrived = now] {
    step(host, [&](Node& node) { node.receive(datagram.bytes, arrived, now); });
  });
}

Time Simulation::slowest(size_t vm, Time since, const std::function<bool(const Machine&)>& observers) const {
  Time worst{};
  for (const Machine& machine : machines) {
    if (!machine.agent || machine.paused || (observers && !observers(machine))) continue;
    const auto found = machine.condemned.find(key(vm));
    worst = std::max(worst, found == machine.condemned.end() ? Time::max() : found->second - since);
  }
  return worst;
}

size_t Simulation::condemnations() const {
  size_t count = 0;
  for (const Machine& machine : machines) count += machine.condemned.size();
  return count;
}

bool Simulation::passes(size_t from, size_t to) {
  return machines[to].powered && machines[from].side == machines[to].side && !(cut && cut(from, to)) &&
         !std::bernoulli_distribution(loss)(random_);
}

void Simulation::step(size_t host, const std::function<void(Node&)>& action) {
  Machine& machine = machines[host];
  if (!machine.agent || machine.paused) return;
  const auto start = processor_time();
  action(*machine.agent);
  Node::Effects effects = machine.agent->take_effects(now);
  machine.work += processor_time() - start;
  machine.packets += effects.datagrams.size() + effects.echoes.size();
  machine.full_sweeps += effects.suspect_all ? 1 : 0;
  for (Node::Datagram& datagram : effects.datagrams) transmit(host, std::move(datagram));
  for (const Endpoint& target : effects.echoes) echo(host, index_of(target));
  sweep_soon(machine, std::move(effects.changes.suspect));
}

void Simulation::sweep_soon(Machine& machine, std::set<Key> suspect) {
  if (suspect.empty()) return;
  at(now + 50ms, [this, &machine, suspect = std::move(suspect)] {
    std::set<Key> pending;
    for (const Key& peer : suspect) {
      const Ruling ruling = machine.agent ? machine.agent->ruling(peer, now) : Ruling();
      if (ruling.pending) {
        pending.insert(peer);
      } else if (ruling.reset_before > Time{}) {
        machine.condemned.emplace(peer, now);
      }
    }
    sweep_soon(machine, std::move(pending));
  });
}

void Simulation::transmit(size_t from, Node::Datagram datagram) {
  if (tap) tap(datagram);
  if (datagram.bytes[0] > std::min(machines[from].version, machines[index_of(datagram.to)].version)) return;
  const size_t to = index_of(datagram.to);
  if (passes(from, to))
    at(now + Time(1 + (from + to) % 3), [this, datagram = std::move(datagram)] { deliver(datagram); });
}

void Simulation::echo(size_t from, size_t to) {
  if (icmp_filtered || !passes(from, to) || !passes(to, from)) return;
  ++machines[from].packets;
  machines[to].packets += 2;
  at(now + 4ms, [this, from, to, asked = now] {
    step(from, [&](Node& node) { node.echoed(machines[to].host.endpoint, asked, now); });
  });
}

void Simulation::tick(size_t host) {
  Time rest = Detector::kTick;
  step(host, [&](Node& node) { rest = node.tick(now); });
  at(now + rest, [this, host] { tick(host); });
}

}  // namespace nearwire::fleet
