// Ways to make CPU time scarce, each for as long as its object lives.
#pragma once

#include "bench/workload.hpp"

namespace nearwire::bench {

// A job that only computes on each of the rig's cores, in a scheduling group of its own.
class BatchJobs {
 public:
  explicit BatchJobs(const Rig& rig);

  // Units of work done in each second since the last call, by all the jobs together.
  double progress();

 private:
  Processes jobs_;
  Clock::time_point last_asked_;
};

// Limits one VM, or with "" the whole lab, to so many cores.
class Quota {
 public:
  Quota(const Rig& rig, std::string part, double cores);
  Quota(const Quota&) = delete;
  Quota& operator=(const Quota&) = delete;
  ~Quota();

 private:
  const Rig& rig_;
  std::string part_;
};

}  // namespace nearwire::bench
