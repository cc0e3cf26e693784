// What membership costs a large fleet, and the cases in which a few observers could fall short.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "seed.hpp"
#include "simulation.hpp"

namespace nearwire::fleet {
namespace {

constexpr size_t kHosts = 100;
constexpr size_t kJudge = 20;
constexpr size_t kVictim = 63;
constexpr Time kPromise = 2s;

class Observers : public testing::Test {
 protected:
  Observers() { fleet.run(lookup + Time(seed % 200)); }
  void TearDown() override {
    if (HasFailure()) std::cerr << "seed " << seed << '\n';
  }

  size_t packets_a_host(Time span) {
    for (auto& machine : fleet.machines) machine.packets = 0;
    fleet.run(span);
    size_t sum = 0;
    for (const auto& machine : fleet.machines) sum += machine.packets;
    return sum / kHosts;
  }
  bool observes(size_t host, size_t other) {
    return agent(host).membership().would_observe(fleet.machines[other].host.endpoint);
  }
  Node& agent(size_t host) { return *fleet.machines[host].agent; }
  size_t an_observer_of(size_t other) {
    size_t host = 0;
    while (host == other || !observes(host, other)) ++host;
    return host;
  }
  void pause(Time length) {
    agent(kVictim).announce_pause(length, fleet.now + fleet.machines[kVictim].clock);
    fleet.run(kHeartbeat + kTick);
  }
  void freeze() {
    fleet.machines[kVictim].paused = true;
    fleet.machines[kVictim].side = 1;
  }
  // Its clock stands still too.
  void freeze_for(Time length) {
    freeze();
    fleet.run(length);
    fleet.machines[kVictim].clock -= length;
    fleet.machines[kVictim].side = 0;
    fleet.resume_agent(kVictim);
    fleet.run(1s);
  }
  // A VM lands on the victim as that is frozen, and is announced only afterwards.
  bool keeps_a_vm_that_lands_in_a_pause(size_t judge) {
    constexpr size_t kMover = kHosts - 1;
    const size_t kept = fleet.connect(judge, kMover);
    const size_t run = fleet.run_of(kMover);
    fleet.run(lookup);
    pause(1min);
    freeze();
    fleet.lose_in_transit(kMover, kMover);
    fleet.runs[run].host = kVictim;
    fleet.arrive(run, kVictim);
    freeze_for(kLongestQueue + 1s);
    return fleet.sockets[kept].open();
  }
  void expect_error_in_time(Time since) {
    fleet.run(since + kPromise - fleet.now);
    EXPECT_FALSE(fleet.sockets[socket].open());
  }

  const uint64_t seed = test_seed();
  // following_test.cpp has the connections that are younger.
  const Time lookup = Simulation::usual_directory_hosts < kHosts ? kCensus + kHeartbeat : 0ms;
  Simulation fleet{kHosts, 1, seed, {.note_condemned = false}};
  const size_t socket = fleet.connect(kJudge, kVictim);
};

TEST_F(Observers, AnIdleHostHasUnder200PacketsASecond) {
  EXPECT_LE(packets_a_host(4s), 4 * 200);
}

TEST_F(Observers, OnlyTheyAndTheHostsWithConnectionsTapAllTheirVms) {
  ASSERT_FALSE(observes(kJudge, kVictim));
  const Time crashed = fleet.now;
  fleet.crash_host(kVictim);
  expect_error_in_time(crashed);
  EXPECT_EQ(
      std::ranges::count_if(fleet.machines, [&](const auto& each) { return each.overhears_until > crashed; }),
      Membership::kObservers + 1);
}

TEST_F(Observers, AHostThatDiesWithAllOfThemIsMissedInTime) {
  const Time crashed = fleet.now;
  for (size_t host = 0; host < kHosts; ++host) {
    if (observes(host, kVictim)) fleet.crash_host(host);
  }
  expect_error_in_time(crashed);
}

TEST_F(Observers, SoIsOneWhoseObserversAgentsHaveJustStopped) {
  for (size_t host = 0; host < kHosts; ++host) {
    if (observes(host, kVictim)) fleet.kill_agent(host);
  }
  fleet.run(kPromise);
  fleet.crash_host(kVictim);
  expect_error_in_time(fleet.now);
}

TEST_F(Observers, TheLastAgentThatRunsObservesEveryHost) {
  for (size_t host = 0; host < kHosts; ++host) {
    if (host != kJudge) fleet.kill_agent(host);
  }
  fleet.run(kPromise);
  fleet.crash_host(kVictim);
  expect_error_in_time(fleet.now);
}

TEST_F(Observers, AJudgeThatIsCutOffAroundTheAlarmIsInTime) {
  const Time crashed = fleet.now;
  fleet.crash_host(kVictim);
  fleet.run(Time(seed / 200 % 600));
  fleet.machines[kJudge].side = 1;
  expect_error_in_time(crashed);
}

TEST_F(Observers, OneHostThatReachesBothKeepsAConnectionUnderLoss) {
  constexpr size_t kBridge = 21;
  ASSERT_FALSE(observes(kBridge, kVictim));
  fleet.loss = 0.2;
  fleet.cut = [](size_t from, size_t to) {
    return (from == kVictim || to == kVictim) && from + to != kVictim + kBridge;
  };
  fleet.run(4s);
  EXPECT_TRUE(fleet.sockets[socket].open() && fleet.sockets[socket + 1].open());
}

TEST_F(Observers, AJudgeThatReachesNoneOfThemIsInTime) {
  constexpr size_t kBridge = 21;
  fleet.cut = [](size_t from, size_t to) {
    return (from == kJudge || to == kJudge) && from + to != kJudge + kBridge && from + to != kJudge + kVictim;
  };
  fleet.run(2s);
  ASSERT_TRUE(fleet.sockets[socket].open());
  fleet.crash_host(kVictim);
  expect_error_in_time(fleet.now);
}

TEST_F(Observers, AVmThatMigratesBehindAFarHostsQueueIsWaitedFor) {
  constexpr size_t kTarget = 21;
  ASSERT_FALSE(observes(kJudge, kTarget));
  fleet.connect(kTarget, 5, Simulation::Traffic::kDatagrams);
  for (Time& depth = fleet.machines[kTarget].queue_out; depth < 2500ms; depth += 25ms) fleet.run(kTick);
  const size_t run = fleet.run_of(kVictim);
  fleet.lose_in_transit(kVictim, kVictim);
  fleet.runs[run].host = kTarget;
  fleet.arrive(run, kTarget);
  fleet.run(5s);
  EXPECT_TRUE(fleet.sockets[socket].open());
}

TEST_F(Observers, AnAnnouncedPauseCostsNothingUntilItsBound) {
  const Time bound = fleet.now + 10s;
  pause(10s);
  fleet.machines[kVictim].paused = true;
  fleet.machines[kVictim].side = 1;
  fleet.run(3s);
  fleet.restart_agent(kJudge, true);
  fleet.run(bound - fleet.now);
  EXPECT_TRUE(fleet.sockets[socket].open());
  expect_error_in_time(bound);
}

TEST_F(Observers, AHostThatMissedTheNoticeHasItFromWitnesses) {
  fleet.kill_agent(kJudge);
  pause(1min);
  fleet.machines[kVictim].paused = true;
  fleet.machines[kVictim].side = 1;
  fleet.restart_agent(kJudge, true);
  fleet.run(5s);
  fleet.machines[kVictim].side = 0;
  fleet.resume_agent(kVictim);
  fleet.run(3s);
  EXPECT_TRUE(fleet.sockets[socket].open() && fleet.sockets[socket + 1].open());
  pause(0s);
  fleet.crash_host(kVictim);
  expect_error_in_time(fleet.now);
}

TEST_F(Observers, AClockThatStoodStillDoesNotShortenTheNextPause) {
  for (int pauses = 0; pauses < 2; ++pauses) {
    pause(4s);
    freeze_for(3s);
  }
  EXPECT_TRUE(fleet.sockets[socket].open() && fleet.sockets[socket + 1].open());
}

TEST_F(Observers, NorDoesItHideACrashAfterAPauseWithNoNotice) {
  freeze_for(seed % 2 == 0 ? 900ms : 4s);
  const size_t next = fleet.connect(kJudge, kVictim);
  fleet.run(kTick);
  fleet.crash_vm(kVictim, kVictim);
  fleet.run(kPromise);
  EXPECT_FALSE(fleet.sockets[next].open());
}

TEST_F(Observers, AHostInItsOwnPauseWaitsForItsLinkUntilTheBound) {
  const Time bound = fleet.now + 4s;
  pause(4s);
  fleet.restart_agent(kVictim, true);
  fleet.machines[kVictim].side = 1;
  fleet.run(bound - fleet.now);
  EXPECT_TRUE(fleet.sockets[socket + 1].open());
  fleet.run(kPromise);
  EXPECT_FALSE(fleet.sockets[socket + 1].open());
}

TEST_F(Observers, APausedHostHoldsUpNoErrorForAVmThatLeftLater) {
  constexpr size_t kMover = kHosts - 1;
  const size_t doomed = fleet.connect(an_observer_of(kVictim), kMover);
  pause(1min);
  freeze();
  fleet.run(2s);
  fleet.depart(kMover, kMover);
  fleet.crash_vm(kMover, kMover);
  fleet.run(kPromise);
  EXPECT_FALSE(fleet.sockets[doomed].open());
}

TEST_F(Observers, TheyWaitForAVmThatLandsInAPause) {
  EXPECT_TRUE(keeps_a_vm_that_lands_in_a_pause(an_observer_of(kVictim)));
}

// A known fault: see journal/pauses-and-partial-cuts.md.
TEST_F(Observers, OtherHostsFailTo) {
  const bool is_kept = keeps_a_vm_that_lands_in_a_pause(kJudge);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
}

TEST_F(Observers, ARebootEndsAPause) {
  pause(1min);
  fleet.crash_host(kVictim);
  fleet.reboot(kVictim);
  fleet.start_vm(kVictim, kVictim);
  expect_error_in_time(fleet.now);
  const size_t next = fleet.connect(kJudge, kVictim);
  fleet.crash_host(kVictim);
  fleet.run(kPromise);
  EXPECT_FALSE(fleet.sockets[next].open());
}

TEST_F(Observers, ARetiredHostIsForgottenAndOneThatWasOnlyCutOffComesBack) {
  const Address address = fleet.machines[kVictim].host.endpoint.address;
  EXPECT_THROW(agent(0).retire(address, fleet.now), std::runtime_error);
  fleet.machines[kVictim].side = 1;
  fleet.run(3s);
  agent(0).retire(address, fleet.now);
  fleet.run(2s);
  fleet.restart_agent(kJudge, true);
  fleet.restart_agent(kJudge + 1);
  fleet.run(2s);
  for (size_t host = 0; host < kHosts; ++host)
    ASSERT_EQ(agent(host).known_hosts(), kHosts - (host == kVictim ? 1 : 2)) << host;
  fleet.machines[kVictim].side = 0;
  fleet.run(3s);
  for (size_t host = 0; host < kHosts; ++host) {
    ASSERT_EQ(agent(host).reachable_hosts(), kHosts - 1);
    ASSERT_EQ(agent(host).directory().find(Simulation::key(kVictim))->fate, VmFate::kRunning);
  }
}

// Each rack's link drops what is beyond six times its hosts' idle traffic.
TEST(SharedLinks, TheTrafficOfAPartitionEndsAfterIt) {
  constexpr size_t kRack = 15;
  constexpr int64_t kPacketsAMillisecond = 6;
  struct Link {
    int64_t room = 0;
    Time used{};
  };
  std::array<Link, 4> links;
  Time last_drop{};
  Simulation fleet(kRack * links.size(), 2, test_seed(), {.note_condemned = false});
  fleet.cut = [&](size_t from, size_t to) {
    if (from / kRack == to / kRack) return false;
    auto& [room, used] = links.at(from / kRack);
    const Time rest = fleet.now - std::exchange(used, fleet.now);
    room = std::min(room + kPacketsAMillisecond * rest.count(), 50 * kPacketsAMillisecond);
    if (room == 0) last_drop = fleet.now;
    return std::exchange(room, std::max<int64_t>(0, room - 1)) == 0;
  };
  for (const int side : {1, 0}) {
    for (size_t host = 0; host < kRack; ++host) fleet.machines[host].side = side;
    fleet.run(3s);
  }
  fleet.run(kLongestQueue);
  EXPECT_LT(last_drop, fleet.now - 1s);
}

TEST(PartialCut, ThatSparesJustTheHostsThatAJudgeObservesDelaysNoError) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Simulation fleet(kHosts, 1, test_seed() + seed, {.note_condemned = false});
    const size_t socket = fleet.connect(kJudge, kVictim);
    std::vector<Endpoint> spared = fleet.machines[kJudge].agent->membership().observed();
    spared.push_back(fleet.machines[kVictim].host.endpoint);
    fleet.cut = [&](size_t from, size_t to) {
      return (from == kJudge || to == kJudge) &&
             std::ranges::count(spared, fleet.machines[from + to - kJudge].host.endpoint) == 0;
    };
    fleet.run(seed * 230ms);
    ASSERT_TRUE(fleet.sockets[socket].open());
    fleet.crash_host(kVictim);
    fleet.run(kPromise);
    EXPECT_FALSE(fleet.sockets[socket].open()) << seed;
  }
}

}  // namespace
}  // namespace nearwire::fleet
