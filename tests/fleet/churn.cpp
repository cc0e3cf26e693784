#include "churn.hpp"

#include <atomic>

namespace nearwire::fleet {
namespace {

constexpr size_t kPeers = 20;
constexpr Time kLifetime = 10min;
constexpr Time kStep = 20ms;
constexpr Time kLeastVacancy = 3s;

}  // namespace

Churn::Churn(size_t hosts, size_t vms_per_host, uint64_t seed, size_t directory_hosts)
    : fleet(hosts, 0, seed,
            {.note_condemned = false, .has_threads = true, .directory_hosts = directory_hosts}),
      random_(seed),
      population_(hosts * vms_per_host),
      vms_(population_) {
  for (size_t vm = 0; vm < vms_; ++vm) {
    fleet.start_vm(vm, vm % hosts);
    if (vm % (10 * hosts) == 0) fleet.run(kStep);
  }
  fleet.run(kErrorDue);
  for (size_t vm = 0; vm < vms_; ++vm) connect(vm, kPeers / 2);
  fleet.run(2 * kErrorDue);
}

size_t Churn::any_living_vm() {
  for (;;) {
    if (const size_t vm = random_() % vms_; fleet.runs[fleet.run_of(vm)].alive()) return vm;
  }
}

void Churn::connect(size_t vm, size_t peers) {
  for (size_t made = 0; made < peers; ++made) {
    const size_t peer = any_living_vm();
    if (peer != vm && fleet.is_open(fleet.runs[fleet.run_of(vm)].host, fleet.runs[fleet.run_of(peer)].host))
      fleet.connect(vm, peer);
  }
}

void Churn::replace_one() {
  const size_t old = any_living_vm();
  const size_t host = fleet.runs[fleet.run_of(old)].host;
  for (const size_t socket : fleet.runs[fleet.run_of(old)].sockets) owed_.push_back(socket ^ 1);
  fleet.crash_vm(old, host);
  free_.push_back(old);
  const bool is_reused = fleet.now - fleet.runs[fleet.run_of(free_.front())].died >= kLeastVacancy;
  const size_t next = is_reused ? free_.front() : vms_++;
  if (is_reused) free_.pop_front();
  fleet.start_vm(next, host);
  connect(next, kPeers);
}

void Churn::crash_host(size_t host) {
  for (const auto& [key, vm] : fleet.machines[host].vms) {
    for (const size_t socket : fleet.runs[vm.run].sockets) owed_.push_back(socket ^ 1);
  }
  fleet.crash_host(host);
  right_verdicts_ += std::ranges::count_if(fleet.machines, &Simulation::Machine::working);
}

void Churn::count_errors(Costs& costs) {
  std::erase_if(owed_, [&](size_t socket) {
    const Simulation::TcpEnd& end = fleet.sockets[socket];
    const Simulation::Run& dead = fleet.runs[fleet.sockets[socket ^ 1].run];
    if (end.ended < dead.died || !fleet.runs[end.run].alive() ||
        fleet.machines[dead.host].side != fleet.machines[fleet.runs[end.run].host].side)
      return true;
    const Time waited = std::min(end.ended, fleet.now) - dead.died;
    if (end.open() && waited <= kErrorDue) return false;
    ++costs.errors;
    if (waited > kErrorDue) ++costs.late_errors;
    costs.slowest = std::max(costs.slowest, waited);
    return true;
  });
}

size_t Churn::verdicts() const {
  size_t sum = 0;
  for (const auto& machine : fleet.machines) {
    if (!machine.agent) continue;
    sum += machine.agent->counters().verdicts;
  }
  return sum;
}

Churn::Costs Churn::run(Time span, const std::function<void()>& event) {
  Costs costs;
  right_verdicts_ = 0;
  if (event) event();
  const size_t earlier_verdicts = verdicts();
  const auto is_cut = [&] { return std::ranges::any_of(fleet.machines, &Simulation::Machine::side); };
  fleet.on_reset = [&](size_t socket, size_t judge) {
    const Simulation::TcpEnd& far = fleet.sockets[socket ^ 1];
    if (fleet.runs[far.run].alive() && far.open() && fleet.is_open(judge, fleet.runs[far.run].host))
      ++std::atomic_ref(costs.false_resets);
  };
  for (auto& machine : fleet.machines) machine.packets = 0, machine.work = {};
  fleet.measures_work = true;
  const auto hosts = static_cast<double>(fleet.machines.size());
  for (Time passed = kStep; passed <= span; passed += kStep) {
    replacements_ += static_cast<double>(population_) / (kLifetime / kStep);
    for (; replacements_ >= 1; --replacements_) replace_one();
    fleet.run(kStep);
    if (passed % 1s != 0s) continue;
    double packets = 0;
    for (const auto& machine : fleet.machines) packets += static_cast<double>(machine.packets) / hosts;
    costs.last_second = packets - std::exchange(costs.packets, packets);
    costs.worst_second = std::max(costs.worst_second, costs.last_second);
  }
  fleet.on_reset = {};
  count_errors(costs);
  const double seconds = std::chrono::duration<double>(span).count();
  costs.packets /= seconds;
  for (const auto& machine : fleet.machines) {
    costs.most_packets = std::max(costs.most_packets, static_cast<double>(machine.packets) / seconds);
    costs.cores += std::chrono::duration<double>(machine.work).count() / hosts / seconds;
  }
  // In a cut into two sides, each host is right about all of the other side.
  const size_t apart = std::ranges::count(fleet.machines, 1, &Simulation::Machine::side);
  if (is_cut()) right_verdicts_ += 2 * apart * (fleet.machines.size() - apart);
  const size_t given = verdicts() - earlier_verdicts;
  costs.false_verdicts = given - std::min(given, right_verdicts_);
  return costs;
}

}  // namespace nearwire::fleet
