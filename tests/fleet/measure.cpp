// Prints what the fleet protocol costs each host, and how fast it is: fleet_measure HOSTS VMS_PER_HOST.
// Time is the protocol's own, with its hashing, and without the kernel's work on each packet.
#include <fmt/format.h>

#include "simulation.hpp"

namespace nearwire::fleet {
namespace {

// `action` returns the time to the slowest verdict, if it has one.
void report(Simulation& fleet, const char* what, const std::function<Time()>& action) {
  const size_t earlier = fleet.condemnations();
  const Time start = fleet.now;
  const Time slowest = action();
  double packets = 0;
  double work = 0;
  size_t most_packets = 0;
  double most_work = 0;
  for (auto& machine : fleet.machines) {
    const double milliseconds = std::chrono::duration<double, std::milli>(machine.work).count();
    packets += static_cast<double>(machine.packets);
    work += milliseconds;
    most_packets = std::max(most_packets, machine.packets);
    most_work = std::max(most_work, milliseconds);
    machine.packets = 0;
    machine.work = {};
  }
  const auto hosts = static_cast<double>(fleet.machines.size());
  fmt::print("| {} | {} | {:.0f} | {} | {:.2f} | {:.2f} | {} | {} |\n", what, (fleet.now - start) / 1s,
             packets / hosts, most_packets, work / hosts, most_work, slowest.count(),
             fleet.condemnations() - earlier);
  std::fflush(stdout);
}

void measure(size_t hosts, size_t vms_per_host) {
  Simulation fleet(hosts, vms_per_host, std::random_device()(), {.measure_work = true});

  fmt::print(
      "| Event | Seconds | Packets a host | most | CPU ms a host | most | Slowest verdict, ms | Verdicts "
      "|\n");
  const auto wait = [&](Time span) {
    fleet.run(span);
    return 0ms;
  };
  const auto await_verdict = [&](size_t vm,
                                 const std::function<bool(const Simulation::Machine&)>& observers = {}) {
    const Time start = fleet.now;
    fleet.run(3s);
    return fleet.slowest(vm, start, observers);
  };
  report(fleet, "All have joined", [&] { return wait(1s); });
  report(fleet, "Nothing", [&] { return wait(10s); });
  report(fleet, "100 migrations", [&] {
    for (size_t move = 0; move < 100; ++move) {
      fleet.migrate(hosts + move, move % hosts, (move + hosts / 3) % hosts);
      fleet.run(100ms);
    }
    return 0ms;
  });
  report(fleet, "An agent restarts with no state", [&] {
    fleet.restart_agent(7);
    return wait(3s);
  });
  report(fleet, "1% loss", [&] {
    fleet.loss = 0.01;
    fleet.run(10s);
    fleet.loss = 0;
    return 0ms;
  });
  report(fleet, "A VM crashes", [&] {
    fleet.crash_vm(5, 5);
    return await_verdict(5);
  });
  report(fleet, "A host crashes", [&] {
    fleet.crash_host(9);
    return await_verdict(9);
  });
  report(fleet, "A 25th of the hosts crash", [&] {
    for (size_t host = 0; host < hosts / 25; ++host) fleet.crash_host(10 + host);
    return await_verdict(10);
  });
  report(fleet, "Nothing, with those silent", [&] { return wait(10s); });
  report(fleet, "Every other host is cut off", [&] {
    for (size_t host = 0; host < hosts; host += 2) fleet.machines[host].side = 1;
    return await_verdict(4, [](const auto& machine) { return machine.side == 0; });
  });
  report(fleet, "The partition heals", [&] {
    for (auto& machine : fleet.machines) machine.side = 0;
    return wait(3s);
  });
}

}  // namespace
}  // namespace nearwire::fleet

int main(int argc, char** argv) {
  const size_t hosts = argc == 3 ? std::strtoul(argv[1], nullptr, 10) : 0;
  const size_t vms_per_host = argc == 3 ? std::strtoul(argv[2], nullptr, 10) : 0;
  if (hosts < 50 || hosts > 65535 || vms_per_host < 3) {
    fmt::print(stderr, "usage: fleet_measure HOSTS VMS_PER_HOST, with at least 50 and 3\n");
    return 2;
  }
  nearwire::fleet::measure(hosts, vms_per_host);
}
