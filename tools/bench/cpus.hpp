#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "bench/interrupt.hpp"

namespace nearwire::bench {

using Cpus = std::vector<int>;

// Those that this thread may run on.
Cpus allowed_cpus();
// From a list such as "0-3,8".
Cpus parse_cpus(const std::string& list);

// Keeps another thread on some CPUs. Does nothing if it has ended.
void confine(pid_t thread, const Cpus& cpus);
// Gives another thread SCHED_BATCH, or the usual policy. Does nothing if it has ended.
void set_batch_policy(pid_t thread, bool batch);

// Keeps the calling thread, and whatever it starts, on some CPUs while it lives.
class Pinned {
 public:
  explicit Pinned(const Cpus& cpus);
  Pinned(const Pinned&) = delete;
  Pinned& operator=(const Pinned&) = delete;
  ~Pinned();

 private:
  Cpus before_ = allowed_cpus();
};

// Sums since boot.
struct KernelCounts {
  Seconds idle{};    // of the given CPUs. A tickless kernel times this exactly, and samples the other states
  Seconds stolen{};  // from the given CPUs, by this machine's own hypervisor
  double switches = 0;  // between threads, on any CPU
};
KernelCounts kernel_counts(const Cpus& cpus);

}  // namespace nearwire::bench
