// A dense host's agent restarts, or its peer's does, so all its records are sent again. News waits behind
// them.
#include <gtest/gtest.h>

#include "simulation.hpp"

namespace nearwire::fleet {
namespace {

constexpr size_t kAddresses = 220;                // on each host
constexpr size_t kFullDatagram = 600;             // bytes, at least
constexpr size_t kLastVm = 2 * (kAddresses - 1);  // of host 0

// Host 0 starts a dead VM again, and that `host`'s agent restarts before host 1 has heard of it.
void restart_unheard(Simulation& fleet, size_t host) {
  fleet.crash_vm(kLastVm, 0);
  fleet.run(3s);
  fleet.machines[0].agent_cut_off = true;
  fleet.start_vm(kLastVm, 0);
  fleet.run(10ms);
  fleet.kill_agent(host);
  fleet.machines[0].agent_cut_off = false;
  fleet.restart_agent(host, true);
}

bool is_announced(Simulation& fleet) {
  return fleet.machines[1].agent->directory().find(Simulation::key(kLastVm))->fate == VmFate::kRunning;
}

TEST(Backlog, ALostPartIsRepeatedToAHostThatKeepsTalking) {
  Simulation fleet(2, kAddresses, 1);
  int parts = 0;
  bool is_lost = false;
  fleet.tap = [&](const Node::Datagram& datagram, const Endpoint& source) {
    is_lost = source == fleet.machines[0].host.endpoint && datagram.bytes.size() > kFullDatagram &&
              ++parts % 20 >= 17 && parts < 40;
  };
  fleet.cut = [&](size_t, size_t) { return std::exchange(is_lost, false); };
  restart_unheard(fleet, 1);
  for (size_t vm = 2 * kAddresses; vm < 2 * kAddresses + 10; ++vm) {
    fleet.start_vm(vm, 1);
    fleet.run(kTick / 2);
  }
  EXPECT_GE(parts, 40);
  EXPECT_TRUE(is_announced(fleet));
}

TEST(Backlog, PassesHeavyLossBeforeAnyVerdict) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Simulation fleet(2, kAddresses, seed);
    restart_unheard(fleet, seed % 2);
    fleet.loss = 0.2;
    fleet.run(kShortCut);
    EXPECT_TRUE(is_announced(fleet)) << seed;
  }
}

}  // namespace
}  // namespace nearwire::fleet
