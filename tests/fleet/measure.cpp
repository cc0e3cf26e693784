// Prints what the fleet protocol costs each host in churn, and how fast it is:
// fleet_measure HOSTS VMS_PER_HOST [SECONDS [SEED [DIRECTORY_HOSTS]]]. See churn.hpp.
#include <fmt/format.h>
#include <malloc.h>

#include "churn.hpp"

namespace nearwire::fleet {
namespace {

void report(const char* what, const Churn::Costs& costs) {
  fmt::print("| {} | {:.0f} | {:.0f} | {:.0f} | {:.0f} | {:.4f} | {} | {} | {} | {} | {} |\n", what,
             costs.packets, costs.most_packets, costs.worst_second, costs.last_second, costs.cores,
             costs.errors, costs.late_errors, costs.slowest.count(), costs.false_resets,
             costs.false_verdicts);
  std::fflush(stdout);
}

void measure(size_t hosts, size_t vms_per_host, Time span, uint64_t seed, size_t directory_hosts) {
  Churn churn(hosts, vms_per_host, seed, directory_hosts);
  Simulation& fleet = churn.fleet;
  fmt::print(
      "| Event | Packets a second | Busiest host | Worst second | Last second | Cores | Errors | Late | "
      "Slowest, ms | False resets | False verdicts |\n");
  report("Warming up", churn.run(4s));
  report("Churn", churn.run(span));
  constexpr size_t kSample = 7;
  const size_t records = fleet.machines[kSample].agent->directory().size();
  fleet.machines[kSample].files = fleet.machines[kSample].saved();
  const size_t used = mallinfo2().uordblks + mallinfo2().hblkhd;
  fleet.machines[kSample].agent.reset();
  fmt::print("One agent had {} records, in {:.1f} MiB\n", records,
             static_cast<double>(used - mallinfo2().uordblks - mallinfo2().hblkhd) / (1 << 20));
  report("It restarts", churn.run(3s, [&] { fleet.restart_agent(kSample, true); }));
  report("A host crashes", churn.run(3s, [&] { churn.crash_host(kSample + 1); }));
  report("All agents restart", churn.run(10s, [&] {
    fleet.reboot(kSample + 1);
    for (size_t host = 0; host < hosts; ++host) fleet.restart_agent(host, true);
  }));
  const auto part = [&](int side) {
    for (size_t host = 0; host < hosts; host += 2) fleet.machines[host].side = side;
  };
  report("A cut into halves", churn.run(10s, [&] { part(1); }));
  report("It heals", churn.run(10s, [&] { part(0); }));
}

}  // namespace
}  // namespace nearwire::fleet

int main(int argc, char** argv) {
  const auto number = [&](int index, uint64_t otherwise) {
    return index < argc ? std::strtoull(argv[index], nullptr, 10) : otherwise;
  };
  if (number(1, 0) < 50 || number(1, 0) > 65535 || number(2, 0) < 3 || number(3, 1) == 0) {
    fmt::print(stderr,
               "usage: fleet_measure HOSTS VMS_PER_HOST [SECONDS [SEED [DIRECTORY_HOSTS]]], with at least 50 "
               "and 3\n");
    return 2;
  }
  nearwire::fleet::measure(number(1, 0), number(2, 0), std::chrono::seconds(number(3, 10)),
                           number(4, std::random_device()()), number(5, nearwire::fleet::kDirectoryHosts));
}
