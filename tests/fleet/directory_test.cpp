// How the directory's news travels.
#include <gtest/gtest.h>

#include "simulation.hpp"

namespace nearwire::fleet {
namespace {

constexpr uint64_t kSeed = 1;

TEST(News, ADeathOvertakesWhatANewAgentHasYetToBeTold) {
  Simulation fleet(3, 100, kSeed);
  fleet.machines[0].queue_in = 20ms;
  fleet.restart_agent(0, true);
  fleet.run(150ms);
  fleet.crash_vm(1, 1);
  fleet.run(50ms);
  EXPECT_EQ(fleet.machines[0].agent->directory().find(Simulation::key(1))->fate, VmFate::kDead);
}

TEST(News, ADepartureReachesAHostThatComesLaterAndIsNotRepeated) {
  Simulation fleet(4, 2, kSeed);
  fleet.kill_agent(3);
  fleet.depart(0, 0);
  fleet.run(1s);
  fleet.restart_agent(3);
  fleet.run(3s);
  for (auto& machine : fleet.machines)
    EXPECT_EQ(machine.agent->directory().dossier(Simulation::key(0))->standing(), Standing::kDeparted);
  fleet.tap = [](const Node::Datagram& datagram, const Endpoint&) {
    EXPECT_LT(datagram.bytes.size(), encode({.records = {{}}}, 0ms).size());
  };
  fleet.run(3s);
}

// The simulation's kernels answer pings at every address that they have had.
TEST(News, AHostLeavesNoGhostAtAnyAddressThatItHasHad) {
  constexpr size_t kHosts = 5;
  Simulation fleet(kHosts, 2, kSeed);
  Address& address = fleet.machines[4].host.endpoint.address;
  for (const Address& next : {Address::parse("192.0.2.1"), Address::parse("192.0.2.2"), address}) {
    address = next;
    fleet.restart_agent(4, true);
    fleet.run(3s);
    fleet.restart_agent(3);
    fleet.run(3s);
    for (auto& machine : fleet.machines) {
      EXPECT_EQ(machine.agent->known_hosts(), kHosts - 1) << next.text();
      EXPECT_EQ(machine.agent->directory().size(), 2 * kHosts);
    }
  }
  EXPECT_EQ(fleet.condemnations(), 0);
  const Time crashed = fleet.now;
  fleet.crash_host(4);
  fleet.restart_agent(2, true);
  fleet.run(3s);
  EXPECT_LE(fleet.slowest(4, crashed), 2s);
}

TEST(Memory, ANewAgentSendsNoKeepaliveForAnOldChangeOfOwner) {
  Simulation fleet(2, 2, kSeed);
  for (const size_t vm : {1, 2}) {
    fleet.crash_vm(vm, vm % 2);
    fleet.run(1s);
    fleet.start_vm(vm, vm % 2);
    fleet.run(1s);
    for (int count = 0; count < 100; ++count) fleet.connect(0, vm);
  }
  fleet.run(1min);
  const size_t before = fleet.machines[0].keepalives;
  fleet.restart_agent(0, true);
  fleet.run(10s);
  EXPECT_EQ(fleet.machines[0].keepalives, before);
}

TEST(Memory, OldDeathsAreForgottenAndNothingElse) {
  Simulation fleet(3, 2, kSeed);
  fleet.crash_vm(1, 1);
  fleet.run(kMemory - 1min);
  EXPECT_EQ(fleet.machines[0].agent->directory().size(), 6);
  fleet.run(3min);
  for (auto& machine : fleet.machines) EXPECT_EQ(machine.agent->directory().size(), 5);
}

}  // namespace
}  // namespace nearwire::fleet
