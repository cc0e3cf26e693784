// A scheduling group for each VM, as a container has. The kernel shares a core fairly between groups, and a
// thread's yield does nothing for a thread of another group, so results differ much from those in one group.
#pragma once

#include <filesystem>

#include "bench/process.hpp"
#include "lab/lab.hpp"

namespace nearwire::bench {

// A machine gives its CPU controller either to the cgroup2 hierarchy that the lab is in, or to a hierarchy of
// the older kind. In that case the groups are a copy there of the lab's cgroups, removed with this object.
class CpuGroups {
 public:
  explicit CpuGroups(const lab::Site& site);
  CpuGroups(const CpuGroups&) = delete;
  CpuGroups& operator=(const CpuGroups&) = delete;
  ~CpuGroups();

  // The words to put before a command so that it runs in the group `part`, which is made if need be.
  Words joining(const std::string& part) const;

  // Limits a group to so many cores in each tenth of a second; 0 lifts the limit. "" is the whole lab.
  void set_quota(const std::string& part, double cores) const;
  // In how many of those periods the group has used up its quota.
  int64_t throttled_periods(const std::string& part) const;

 private:
  std::filesystem::path unified_;  // the lab's cgroup
  std::filesystem::path groups_;   // that, or its copy
};

}  // namespace nearwire::bench
