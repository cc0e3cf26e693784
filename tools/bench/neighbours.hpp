// Ways to make CPU time scarce, each for as long as its object lives.
#pragma once

#include <thread>

#include "bench/rig.hpp"

namespace nearwire::bench {

// One busy loop on each of the rig's cores, outside the lab.
class Hogs {
 public:
  explicit Hogs(const Rig& rig);

 private:
  std::vector<std::jthread> threads_;
};

// Limits the lab's present processes to `cores` between them, by CFS bandwidth control.
class Quota {
 public:
  Quota(const Rig& rig, double cores);
  Quota(const Quota&) = delete;
  Quota& operator=(const Quota&) = delete;
  ~Quota();

 private:
  const Rig& rig_;
};

}  // namespace nearwire::bench
