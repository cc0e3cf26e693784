#include "lab/limits.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/files.hpp"

namespace nearwire::lab {
namespace {

// An idle lab, by the fall in available memory, with half as much again to spare.
constexpr int64_t kKibPerVm = 1024;
constexpr int64_t kKibPerHost = 8192;

// Room for a few programs in each VM, and for the peers that a service has.
constexpr int64_t kThreadsPerVm = 4;
constexpr int64_t kNeighboursPerVm = 32;

int64_t number_after(const std::string& text, std::string_view mark) {
  return std::stoll(text.substr(text.find(mark) + mark.size()));
}

class Shortfalls {
 public:
  // Some sysctls are hidden in a container, and those go unchecked.
  void need(const std::string& sysctl, int64_t least) {
    std::string path = "/proc/sys/" + sysctl;
    std::ranges::replace(path, '.', '/');
    if (!std::filesystem::exists(path)) return;
    if (const int64_t now = std::stoll(base::read_file(path)); now < least) {
      text += fmt::format("\n  {0} is {1}: raise it with `sysctl -w {0}={2}`", sysctl, now, least);
    }
  }

  std::string text;
};

}  // namespace

void check_limits(const Plan& plan) {
  const int64_t vms = int64_t{plan.hosts} * plan.vms;
  const int64_t namespaces = vms + plan.hosts + 1;
  const int64_t threads = number_after(base::read_file("/proc/loadavg"), "/") + kThreadsPerVm * namespaces;
  Shortfalls shortfalls;
  shortfalls.need("user.max_net_namespaces", namespaces);
  shortfalls.need("fs.mount-max",
                  std::ranges::count(base::read_file("/proc/self/mounts"), '\n') + namespaces + 1);
  shortfalls.need("kernel.pid_max", threads);
  shortfalls.need("kernel.threads-max", threads);
  if (!plan.fixes_neighbours()) {
    shortfalls.need("net.ipv4.neigh.default.gc_thresh3", kNeighboursPerVm * vms);
    // One CPU queues a copy of a broadcast for each VM.
    shortfalls.need("net.core.netdev_max_backlog", 2 * vms);
  }
  const int64_t needed_kib = kKibPerVm * vms + kKibPerHost * plan.hosts;
  if (const int64_t kib = number_after(base::read_file("/proc/meminfo"), "MemAvailable:"); kib < needed_kib) {
    shortfalls.text +=
        fmt::format("\n  it needs {} MiB of memory, and {} MiB is available", needed_kib / 1024, kib / 1024);
  }
  if (!shortfalls.text.empty()) {
    base::fail("this machine cannot hold {} hosts of {} VMs:{}", plan.hosts, plan.vms, shortfalls.text);
  }
}

}  // namespace nearwire::lab
