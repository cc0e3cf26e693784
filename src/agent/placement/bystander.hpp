// Keeps the agent's own threads off the cores that are homes.
//
// Some of the agent's jobs take milliseconds, and a thread at home can neither preempt them nor go elsewhere.
#pragma once

#include <span>

#include "protocol/wire/home.hpp"

namespace nearwire::agent {

class Bystander {
 public:
  // `homes` must be in order. An affinity that an operator gives the agent stays the bound.
  void avoid(std::span<const uint32_t> homes);

 private:
  wire::Cores allowed_;  // the affinity that the agent would have by itself
  wire::Cores taken_;    // the one that it was last given here
};

}  // namespace nearwire::agent
