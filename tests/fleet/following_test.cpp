// In a fleet of more hosts than `fleet.directory_hosts`, each knows only of some addresses.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "churn.hpp"
#include "seed.hpp"

namespace nearwire::fleet {
namespace {

constexpr size_t kHosts = 48;
constexpr size_t kServer = 5;  // a VM, and its host
constexpr size_t kFarVm = 1 << 20;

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
  Time clock_of(size_t host) { return fleet.now + fleet.machines[host].clock; }
  void ask_all(size_t host, const Address& address) {
    while (!agent(host).has_asked_all_about(address, clock_of(host))) fleet.run(kHeartbeat + kTick);
  }
  // So many packets more than an idle fleet's, for each address that the VM talks to.
  size_t packets_to_follow(size_t first, size_t count, uint64_t vm) {
    const auto packets_in_a_minute = [&] {
      for (auto& machine : fleet.machines) machine.packets = 0;
      fleet.run(kForgetting + 5s);
      size_t sum = 0;
      for (const auto& machine : fleet.machines) sum += machine.packets;
      return sum;
    };
    const size_t idle = packets_in_a_minute();
    for (size_t peer = first; peer < first + count; ++peer)
      agent(client).follow(Simulation::key(peer), clock_of(client), vm);
    return (packets_in_a_minute() - idle) / count;
  }
  bool fails_in_time(size_t socket) {
    fleet.run(kErrorDue);
    return !fleet.sockets[socket].open();
  }

  Simulation fleet{kHosts,
                   1,
                   test_seed(),
                   {.clocks_differ = true, .note_condemned = false, .directory_hosts = Homes::kCount}};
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

TEST_F(Following, ADeathThatComesWithTheNextRunDoesNotHideThatOnesCrash) {
  connect_and_wait();
  fleet.machines[client].side = 1;
  fleet.crash_vm(kServer, kServer);
  fleet.run(kTick);
  fleet.start_vm(kServer, kServer);
  fleet.run(kTick);
  fleet.machines[client].side = 0;
  fleet.run(kErrorDue);
  connect_and_wait();
  fleet.run(kErrorDue);
  fleet.runs[fleet.run_of(kServer)].sockets.clear();  // so its host has no word for the partner
  fleet.crash_vm(kServer, kServer);
  fleet.run(kShortCut);
  EXPECT_EQ(agent(client).directory().find(Simulation::key(kServer))->fate, VmFate::kDead);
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
  ask_all(other, fleet.machines[kServer].host.endpoint.address);
  agent(other).retire(fleet.machines[kServer].host.endpoint.address, clock_of(other));
  fleet.run(kShortCut);
  EXPECT_EQ(agent(client).directory().dossier(Simulation::key(kServer))->standing(), Standing::kGivenUp);
}

TEST_F(Following, ButNotIfItAnswersAndHasAVmThoughItsAgentIsDown) {
  const Address address = fleet.machines[kServer].host.endpoint.address;
  fleet.kill_agent(kServer);
  ask_all(client, address);
  EXPECT_THROW(agent(client).retire(address, clock_of(client)), std::runtime_error);
}

TEST_F(Following, TheTargetOfAMigrationWithNoDepartureFindsTheVmsRecord) {
  fleet.crash_host(kServer);
  ask_all(client, Simulation::key(kServer).address);
  EXPECT_TRUE(knows(client));
}

TEST_F(Following, APeerFarFromAllVmsCostsTwoRoundTrips) {
  EXPECT_LE(packets_to_follow(kFarVm, 2000, 1), 8);  // each packet counts at both of its ends
}

TEST_F(Following, AVmThereIsFoundInTimeToo) {
  fleet.start_vm(kFarVm, others.at(1));
  fleet.run(kShortCut);
  const size_t socket = fleet.connect(client, kFarVm);
  fleet.crash_host(others.at(1));
  EXPECT_TRUE(fails_in_time(socket));
}

TEST_F(Following, AVmsEndlessOutsidePeersAreCappedAndHoldUpNoneOfItsOwnLookups) {
  const uint64_t vm = fleet.runs[fleet.run_of(client)].resident.incarnation;
  for (size_t peer = 0; peer < 100'000; ++peer)
    agent(client).follow(Simulation::key(kFarVm + peer), clock_of(client), vm);
  EXPECT_LT(agent(client).followed(), 20'000);
  const size_t socket = fleet.connect(client, kServer);
  fleet.crash_host(kServer);
  EXPECT_TRUE(fails_in_time(socket));
}

TEST_F(Following, AVmWithVeryManyOutsidePeersHoldsUpNoOthersLookup) {
  for (size_t peer = 0; peer < 20'000; ++peer)
    agent(client).follow(Simulation::key(kHosts + peer), fleet.now + fleet.machines[client].clock, 1);
  fleet.run(kShortCut);
  const size_t socket = fleet.connect(client, kServer);
  fleet.crash_host(kServer);
  EXPECT_TRUE(fails_in_time(socket));
}

// Its agents begin to follow one by one, and each that restarts in the smaller fleet takes all again.
TEST(Growth, PastTheLimitAndBackMissesNoCrash) {
  constexpr size_t kLimit = 24;
  constexpr size_t kLast = kLimit;
  Simulation fleet(kLimit + 1, 3, test_seed(), {.note_condemned = false, .directory_hosts = kLimit});
  const auto restart_every = [&](size_t step) {
    const Time clock = fleet.now;
    for (size_t host = 0; host < kLast; host += step) {
      if (fleet.machines[host].agent->known_hosts() == kLimit)
        fleet.machines[host].agent->retire(fleet.machines[kLast].host.endpoint.address, clock);
    }
    fleet.run(kErrorDue);
    for (size_t host = 0; host < kLast; host += step) fleet.restart_agent(host, true);
    fleet.run(kErrorDue);
  };
  size_t victim = 0;
  const auto expect_errors = [&](const std::function<void()>& meanwhile) {
    std::vector<size_t> sockets;
    sockets.reserve(kLast);
    for (size_t host = 0; host < kLast; ++host) sockets.push_back(fleet.connect(kLimit + 1 + host, victim));
    meanwhile();
    fleet.run(2 * kForgetting + 5s);
    fleet.runs[fleet.run_of(victim)].died = fleet.now;  // with no word on single connections
    fleet.leave(fleet.run_of(victim), victim, true);
    fleet.run(kErrorDue);
    for (const size_t socket : sockets) EXPECT_FALSE(fleet.sockets[socket].open()) << victim << ' ' << socket;
    ++victim;
  };
  const auto has_all = [&](size_t host) {
    return fleet.machines[host].agent->directory().size() == 3 * (kLimit + 1);
  };
  fleet.crash_host(kLast);
  fleet.run(kErrorDue);
  expect_errors([&] { restart_every(2); });
  EXPECT_TRUE(has_all(2) && !has_all(3));
  expect_errors([] {});
  expect_errors([&] { restart_every(1); });
  EXPECT_TRUE(has_all(2) && has_all(3));
  expect_errors([&] { fleet.reboot(kLast); });
  EXPECT_FALSE(has_all(2) || has_all(3));
}

TEST(Greetings, TakeFourPacketsForEachTwoHostsThatFollow) {
  constexpr size_t kMany = 190;
  Simulation fleet(kMany, 0, test_seed(), {.note_condemned = false, .directory_hosts = Homes::kCount});
  size_t packets = 0;
  for (size_t host = 0; host < kMany; ++host) {
    fleet.machines[host].packets = 0;
    fleet.restart_agent(host);
  }
  fleet.run(kErrorDue);
  for (const auto& machine : fleet.machines) {
    EXPECT_EQ(machine.agent->reachable_hosts(), kMany - 1);
    packets += machine.packets;
  }
  EXPECT_LT(packets / kMany, 4 * kMany + 2 * 300);  // and two seconds of probes and rosters
}

TEST(Churn, CostsAHostNoMoreInAFleetOfThreeTimesTheSize) {
  const auto costs_of = [](size_t hosts) {
    const Churn::Costs costs = Churn(hosts, 20, test_seed(), Homes::kCount).run(8s);
    EXPECT_GT(costs.errors, 0);
    EXPECT_EQ(costs.late_errors + costs.false_resets + costs.false_verdicts, 0);
    return costs.packets;
  };
  EXPECT_LT(costs_of(150), 1.1 * costs_of(50));
}

}  // namespace
}  // namespace nearwire::fleet
