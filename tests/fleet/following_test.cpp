// In a fleet of more than eight hosts, each knows only of some addresses.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "churn.hpp"
#include "seed.hpp"

namespace nearwire::fleet {
namespace {

constexpr size_t kHosts = 48;
constexpr size_t kServer = 5;  // a VM, and its host

class Following : public testing::Test {
 protected:
  Following() { fleet.run(Time(test_seed() % 400)); }

  Node& agent(size_t host) { return *fleet.machines[host].agent; }
  bool knows(size_t host, size_t vm = kServer) {
    return agent(host).directory().find(Simulation::key(vm)) != nullptr;
  }
  // The server's homes and its own host, or else the rest. Those that joined early forget it after a while.
  std::vector<size_t> hosts_that_know(bool wanted) {
    fleet.run(2 * kForgetting + 5s);
    std::vector<size_t> hosts;
    for (size_t host = 0; host < kHosts; ++host) {
      if (host != kServer && knows(host) == wanted) hosts.push_back(host);
    }
    return hosts;
  }
  size_t connect_and_wait() {
    const size_t socket = fleet.connect(client, kServer);
    fleet.run(kShortCut);
    return socket;
  }
  bool fails_in_time(size_t socket) {
    fleet.run(kErrorDue);
    return !fleet.sockets[socket].open();
  }

  Simulation fleet{kHosts, 1, test_seed(), {.clocks_differ = true, .note_condemned = false}};
  const std::vector<size_t> others = hosts_that_know(false);
  const size_t client = others.at(0);
};

TEST_F(Following, OnlyHomesAndPartnersHearOfADeathAndAPartnerForgetsIt) {
  ASSERT_GE(others.size(), kHosts - 1 - Homes::kCount);
  const size_t socket = connect_and_wait();
  fleet.crash_vm(kServer, kServer);
  EXPECT_TRUE(fails_in_time(socket));
  for (const size_t host : others) EXPECT_EQ(knows(host), host == client) << host;
  fleet.run(kInterest + 2 * kForgetting + 5s);
  EXPECT_FALSE(knows(client));
  EXPECT_EQ(agent(client).followed(), 0);
}

TEST_F(Following, AConnectionOutlastsItsLease) {
  const size_t socket = connect_and_wait();
  fleet.run(kLease + 1min);
  fleet.crash_vm(kServer, kServer);
  EXPECT_TRUE(fails_in_time(socket));
}

TEST_F(Following, APeerThatDiesBeforeItIsLookedUpGivesItsErrorInTime) {
  const size_t socket = fleet.connect(client, kServer);
  fleet.crash_host(kServer);
  EXPECT_TRUE(fails_in_time(socket));
}

// A known fault: see journal/keepers.md.
TEST_F(Following, IfThePartnerIsCutOffThenTooTheErrorWaitsForTheCutToEnd) {
  const size_t socket = fleet.connect(client, kServer);
  fleet.crash_host(kServer);
  fleet.machines[client].side = 1;
  const bool is_in_time = fails_in_time(socket);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_in_time), "is_in_time");
  fleet.run(5s);
  fleet.machines[client].side = 0;
  EXPECT_TRUE(fails_in_time(socket));
}

TEST_F(Following, AnAddressIsFoundThoughAllItsHomesAgentsAreDown) {
  for (const size_t home : hosts_that_know(true)) fleet.kill_agent(home);
  fleet.crash_vm(kServer, kServer);
  fleet.start_vm(kServer, kServer);
  const size_t socket = fleet.connect(client, kServer);
  fleet.run(kLongestQueue);
  fleet.crash_host(kServer);
  EXPECT_TRUE(fails_in_time(socket));
}

TEST_F(Following, AnAgentThatHasLostItsFilesGetsItsFollowersBack) {
  const size_t socket = connect_and_wait();
  fleet.restart_agent(kServer);
  fleet.run(kShortCut);
  fleet.runs[fleet.run_of(kServer)].died = fleet.now;  // with no word on single connections
  fleet.leave(fleet.run_of(kServer), kServer, true);
  EXPECT_TRUE(fails_in_time(socket));
}

TEST_F(Following, ANextOwnerIsFoundWhileTheLastOnesAgentIsDown) {
  connect_and_wait();
  fleet.crash_vm(kServer, kServer);
  fleet.run(kErrorDue);
  fleet.kill_agent(kServer);
  fleet.start_vm(kServer, others.at(1));
  const size_t socket = connect_and_wait();
  fleet.crash_host(others.at(1));
  EXPECT_TRUE(fails_in_time(socket));
}

TEST_F(Following, AHostLearnsWhoHasTakenItsAddress) {
  fleet.start_vm(kServer, client);
  fleet.run(kShortCut);
  EXPECT_EQ(agent(kServer).directory().find(Simulation::key(kServer))->host, fleet.machines[client].host);
}

// It may land on any of them, which must then know its tenant.
TEST_F(Following, EveryHostKnowsOfAVmInTransitAndOfItsArrival) {
  fleet.depart(kServer, kServer);
  fleet.run(kTick);
  for (const size_t host : others) ASSERT_TRUE(knows(host));
  fleet.migrate(kServer, kServer, client);
  fleet.run(kTick);
  for (const size_t host : others)
    ASSERT_EQ(agent(host).directory().dossier(Simulation::key(kServer))->standing(), Standing::kRunning);
  fleet.run(kInterest);
  EXPECT_GE(hosts_that_know(false).size(), kHosts - 2 - Homes::kCount);
}

TEST_F(Following, TheDefaultTenantFindsAVmByItsAddressOrItsHosts) {
  agent(client).follow({kEveryTenant, Simulation::key(kServer).address},
                       fleet.now + fleet.machines[client].clock, 0);
  const size_t other = others.at(1);
  agent(other).follow({kEveryTenant, fleet.machines[kServer].host.endpoint.address},
                      fleet.now + fleet.machines[other].clock, 0);
  fleet.run(kLongestQueue);
  fleet.crash_vm(kServer, kServer);
  fleet.run(kTick);
  for (const size_t host : {client, other})
    EXPECT_EQ(agent(host).directory().find(Simulation::key(kServer))->fate, VmFate::kDead);
}

TEST_F(Following, AHostIsRetiredByOneThatKnowsNoneOfItsVms) {
  connect_and_wait();
  fleet.crash_host(kServer);
  const size_t other = hosts_that_know(false).at(0);
  ASSERT_FALSE(knows(other));
  agent(other).retire(fleet.machines[kServer].host.endpoint.address, fleet.now + fleet.machines[other].clock);
  fleet.run(kShortCut);
  EXPECT_EQ(agent(client).directory().dossier(Simulation::key(kServer))->standing(), Standing::kGivenUp);
}

TEST_F(Following, AVmWithVeryManyOutsidePeersHoldsUpNoOthersLookup) {
  for (size_t peer = 0; peer < 20'000; ++peer)
    agent(client).follow(Simulation::key(kHosts + peer), fleet.now + fleet.machines[client].clock, 1);
  fleet.run(kShortCut);
  const size_t socket = fleet.connect(client, kServer);
  fleet.crash_host(kServer);
  EXPECT_TRUE(fails_in_time(socket));
}

TEST(Churn, CostsAHostNoMoreInAFleetOfThreeTimesTheSize) {
  const auto costs_of = [](size_t hosts) {
    const Churn::Costs costs = Churn(hosts, 20, test_seed()).run(8s);
    EXPECT_GT(costs.errors, 0);
    EXPECT_EQ(costs.late_errors + costs.false_resets + costs.false_verdicts, 0);
    return costs.packets;
  };
  EXPECT_LT(costs_of(150), 1.1 * costs_of(50));
}

}  // namespace
}  // namespace nearwire::fleet
