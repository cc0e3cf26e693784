#include "bench/cpus.hpp"

#include <fmt/ranges.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <regex>
#include <set>
#include <sstream>

#include "base/error.hpp"

namespace nearwire::bench {
namespace {

int set_affinity(const Cpus& cpus, pid_t thread = 0) {
  cpu_set_t set{};
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  return sched_setaffinity(thread, sizeof set, &set);
}

}  // namespace

Cpus allowed_cpus() {
  cpu_set_t set{};
  base::check(sched_getaffinity(0, sizeof set, &set), "sched_getaffinity");
  Cpus cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

Cpus parse_cpus(const std::string& list) {
  const std::regex range(R"((\d{1,4})(?:-(\d{1,4}))?)");
  const Cpus allowed = allowed_cpus();
  std::set<int> cpus;
  std::istringstream parts(list);
  for (std::string part; std::getline(parts, part, ',');) {
    std::smatch ends;
    const int last = std::regex_match(part, ends, range) ? std::stoi(ends[ends[2].matched ? 2 : 1]) : -1;
    if (last < 0 || last < std::stoi(ends[1])) base::fail("'{}' is not a list of CPUs such as 0-3,8", list);
    for (int cpu = std::stoi(ends[1]); cpu <= last; ++cpu) {
      if (!std::ranges::binary_search(allowed, cpu)) base::fail("this process may not use CPU {}", cpu);
      cpus.insert(cpu);
    }
  }
  return {cpus.begin(), cpus.end()};
}

void confine(pid_t thread, const Cpus& cpus) {
  if (set_affinity(cpus, thread) != 0 && errno != ESRCH) base::fail_errno("moving a thread to CPUs {}", cpus);
}

void set_batch_policy(pid_t thread, bool batch) {
  const sched_param none{};
  if (sched_setscheduler(thread, batch ? SCHED_BATCH : SCHED_OTHER, &none) != 0 && errno != ESRCH) {
    base::fail_errno("setting a thread's policy");
  }
}

Pinned::Pinned(const Cpus& cpus) {
  base::check(set_affinity(cpus), "pinning to CPUs {}", cpus);
}

Pinned::~Pinned() {
  set_affinity(before_);
}

KernelCounts kernel_counts(const Cpus& cpus) {
  enum Column { kIdle = 3, kWaitingForDisk = 4, kStolen = 7 };
  const Seconds tick(1 / static_cast<double>(sysconf(_SC_CLK_TCK)));
  KernelCounts counts;
  std::ifstream stat("/proc/stat");
  std::string line;
  std::getline(stat, line);  // the sum of all CPUs
  while (std::getline(stat, line)) {
    if (line.starts_with("ctxt ")) counts.switches = std::stod(line.substr(5));
    if (!line.starts_with("cpu") || !std::ranges::binary_search(cpus, std::stoi(line.substr(3)))) continue;
    std::istringstream fields(line.substr(line.find(' ')));
    const std::vector<double> ticks{std::istream_iterator<double>(fields), {}};
    counts.idle += (ticks.at(kIdle) + ticks.at(kWaitingForDisk)) * tick;
    counts.stolen += ticks.at(kStolen) * tick;
  }
  return counts;
}

}  // namespace nearwire::bench
