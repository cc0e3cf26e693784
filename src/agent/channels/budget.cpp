#include "agent/channels/budget.hpp"

#include <unistd.h>

#include "agent/common/memory_group.hpp"
#include "base/files.hpp"

namespace nearwire::agent {

AutomaticBudget AutomaticBudget::of_this_host() {
  return {sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE),
          MemoryGroup::of(base::read_file("/proc/self/cgroup"))->room()};
}

}  // namespace nearwire::agent
