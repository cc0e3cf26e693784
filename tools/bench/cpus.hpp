#pragma once

#include <string>
#include <vector>

#include "bench/interrupt.hpp"

namespace nearwire::bench {

using Cpus = std::vector<int>;

// Those that this thread may run on.
Cpus allowed_cpus();
// From a list such as "0-3,8".
Cpus parse_cpus(const std::string& list);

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

// The sum since boot. A tickless kernel times idleness exactly, where it only samples the other states.
Seconds idle_time(const Cpus& cpus);

}  // namespace nearwire::bench
