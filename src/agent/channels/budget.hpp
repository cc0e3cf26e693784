// The budget of a host whose operator has set none.
#pragma once

#include <algorithm>
#include <cstdint>

namespace nearwire::agent {

// Pools take what they are allowed, so the budget follows the host's VMs and channels, up to a part of its
// memory.
class AutomaticBudget {
 public:
  static constexpr int64_t kLeast = int64_t{256} << 20;
  static constexpr int64_t kMost = int64_t{1} << 30;

  // From the machine's memory, and the limit of the agent's memory cgroup, to which ring pages are charged.
  static AutomaticBudget of_this_host();

  AutomaticBudget(int64_t machines_bytes, int64_t room_in_cgroup)
      : ceiling_(std::clamp(std::min(machines_bytes / kPartOfMachine, room_in_cgroup), kLeast, kMost)) {}

  [[nodiscard]] int64_t ceiling() const { return ceiling_; }

  // It falls from `present` only as far as leaves half of it unused, so that no channel has to end.
  [[nodiscard]] int64_t next(int64_t vms, int64_t channels, int64_t present, int64_t used) const {
    return std::clamp(
        std::max({vms * kLeast / kVmsInLeast, channels * kForAChannel, std::min(present, 2 * used)}), kLeast,
        ceiling_);
  }

 private:
  static constexpr int64_t kPartOfMachine = 32;
  static constexpr int64_t kVmsInLeast = 40;
  static constexpr int64_t kForAChannel = 256 << 10;

  int64_t ceiling_;
};

}  // namespace nearwire::agent
