#include <gtest/gtest.h>

#include "seed.hpp"
#include "simulation.hpp"

namespace nearwire::fleet {
namespace {

constexpr size_t kVmsPerHost = 3;
constexpr Time kPromise = 2s;

// Runs in fleets of several sizes, with a fresh seed each time. VM h is on host h.
class Fleet : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    RecordProperty("seed", std::to_string(seed));
    expect_all_known();
  }
  void TearDown() override {
    if (HasFailure()) std::cerr << "seed " << seed << '\n';
  }

  void expect_all_known() {
    for (auto& machine : fleet.machines) {
      ASSERT_EQ(machine.agent->reachable_hosts(), hosts - 1);
      ASSERT_EQ(machine.agent->directory().size(), hosts * kVmsPerHost);
    }
  }

  void split(const std::function<bool(size_t)>& apart) {
    for (size_t host = 0; host < hosts; ++host) fleet.machines[host].side = apart(host) ? 1 : 0;
  }

  const size_t hosts = GetParam();
  const size_t last = hosts - 1;
  const uint64_t seed = test_seed();
  Simulation fleet{hosts, kVmsPerHost, seed};
};

TEST_P(Fleet, EveryHostLearnsOfACrashedVm) {
  const Time crashed = fleet.now;
  fleet.crash_vm(last, last);
  fleet.run(5s);
  EXPECT_LE(fleet.slowest(last, crashed), 200ms);
  EXPECT_EQ(fleet.condemnations(), hosts);
}

TEST_P(Fleet, EveryHostNoticesACrashedHostUnderLoss) {
  fleet.loss = 0.05;
  fleet.run(Time(seed % 1000));
  const Time crashed = fleet.now;
  fleet.crash_host(last);
  fleet.run(5s);
  EXPECT_LE(fleet.slowest(last, crashed), kPromise);
  EXPECT_EQ(fleet.condemnations(), (hosts - 1) * kVmsPerHost);
}

TEST_P(Fleet, AgentsThatAreDownOrPausedCondemnNobody) {
  fleet.machines[0].agent.reset();
  fleet.machines[last].paused = true;
  fleet.run(30s);
  fleet.restart_agent(0);
  fleet.resume_agent(last);
  fleet.run(5s);
  EXPECT_EQ(fleet.condemnations(), 0);
  expect_all_known();
}

TEST_P(Fleet, LossAndFilteredIcmpCondemnNobody) {
  fleet.loss = 0.1;
  fleet.run(20s);
  fleet.loss = 0;
  fleet.icmp_filtered = true;
  fleet.run(10s);
  EXPECT_EQ(fleet.condemnations(), 0);
}

TEST_P(Fleet, AShortCutCondemnsNobody) {
  split([](size_t host) { return host % 2 == 1; });
  fleet.run(900ms);
  split([](size_t) { return false; });
  fleet.run(5s);
  EXPECT_EQ(fleet.condemnations(), 0);
}

TEST_P(Fleet, NorDoSeveralWithOneProbesTimeBetweenThem) {
  fleet.run(Time(seed % 200));
  for (int cut = 0; cut < 3; ++cut) {
    split([&](size_t host) { return host == last; });
    fleet.run(990ms);
    split([](size_t) { return false; });
    fleet.run(kTick);
  }
  fleet.run(3s);
  EXPECT_EQ(fleet.condemnations(), 0);
}

TEST_P(Fleet, NorDoesOneInWhichAgentsRestartOrResume) {
  fleet.machines[0].paused = true;
  fleet.run(1s + Time(seed % 200));
  split([&](size_t host) { return host == last; });
  fleet.restart_agent(last);
  fleet.resume_agent(0);
  fleet.run(990ms);
  split([](size_t) { return false; });
  fleet.run(5s);
  EXPECT_EQ(fleet.condemnations(), 0);
}

TEST_P(Fleet, EachSideOfAPartitionCondemnsAllOfTheOtherAndHealsAfterwards) {
  const Time cut = fleet.now;
  split([&](size_t host) { return host >= hosts / 2; });
  fleet.run(5s);
  for (size_t vm = 0; vm < hosts; ++vm) {
    const auto across = [&](const auto& machine) { return machine.side != fleet.machines[vm].side; };
    EXPECT_LE(fleet.slowest(vm, cut, across), kPromise) << vm;
  }
  EXPECT_EQ(fleet.condemnations(), hosts * hosts / 2 * kVmsPerHost);
  fleet.crash_vm(0, 0);
  split([](size_t) { return false; });
  fleet.run(2s);
  expect_all_known();
  for (const auto& machine : fleet.machines) {
    EXPECT_GT(machine.full_sweeps, 0);
    EXPECT_GT(machine.agent->ruling(Simulation::key(0), fleet.now).reset_before, cut);
    const Ruling living = machine.agent->ruling(Simulation::key(last), fleet.now);
    EXPECT_EQ(living.reset_before, kNever);
    EXPECT_EQ(living.presumption, Presumption::kNone);
  }
}

TEST_P(Fleet, AHostThatWasJudgedWhileItsAgentWasPausedIsTold) {
  fleet.machines[last].paused = true;
  split([&](size_t host) { return host == last; });
  fleet.run(3s);
  split([](size_t) { return false; });
  fleet.run(3s);
  fleet.resume_agent(last);
  fleet.run(1s);
  EXPECT_TRUE(fleet.machines[last].condemned.empty());
  EXPECT_GT(fleet.machines[last].full_sweeps, 0);
}

TEST_P(Fleet, AVmThatHasMovedOutlivesItsOldHostAndDiesWithItsNewOne) {
  fleet.migrate(last, last, 0);
  fleet.migrate(0, 0, last);
  fleet.run(10ms);
  const Time crashed = fleet.now;
  fleet.crash_host(last);
  fleet.run(5s);
  EXPECT_LE(fleet.slowest(0, crashed), kPromise);
  for (const auto& machine : fleet.machines) EXPECT_FALSE(machine.condemned.contains(Simulation::key(last)));
}

TEST_P(Fleet, AVmThatCrossesAPartitionJustBeforeItHealsKeepsItsConnections) {
  split([&](size_t host) { return host == last; });
  fleet.run(2s + Time(seed % 1000));
  const Time silence_from = fleet.migrate(last, last, 0);
  for (Time passed{}; passed < 3s; passed += 10ms) {
    if (passed == 900ms) split([](size_t) { return false; });
    ASSERT_NE(
        fleet.machines[0].agent->ruling(Simulation::key(last + hosts), fleet.now, silence_from).presumption,
        Presumption::kLost);
    fleet.run(10ms);
  }
}

TEST_P(Fleet, AHostThatRebootsAtOnceReportsTheVmsItHad) {
  const Time crashed = fleet.now;
  fleet.crash_host(last);
  fleet.run(200ms);
  fleet.reboot(last);
  fleet.run(5s);
  EXPECT_LE(fleet.slowest(last, crashed), kPromise);
  EXPECT_EQ(fleet.condemnations(), hosts * kVmsPerHost);
}

TEST_P(Fleet, ALateVerdictSparesTheNextOwnerOfTheAddress) {
  fleet.machines[0].paused = true;
  const Time crashed = fleet.now;
  fleet.crash_vm(last, last);
  fleet.run(1s);
  const Time reborn = fleet.now;
  fleet.start_vm(last, last);
  fleet.run(20s);
  fleet.resume_agent(0);
  fleet.run(kSettling);
  for (int look = 0; look < 2; ++look) {
    const Ruling ruling = fleet.machines[0].agent->ruling(Simulation::key(last), fleet.now);
    EXPECT_GT(ruling.reset_before, crashed);
    EXPECT_LT(ruling.reset_before, reborn);
    EXPECT_EQ(ruling.presumption, Presumption::kNone);
    fleet.run(2s);
  }
}

TEST_P(Fleet, SoDoesAPromptOneWhileTheNextOwnersAnnouncementIsLost) {
  for (const Time down : {50ms, 450ms}) {
    const Time crashed = fleet.now;
    fleet.crash_vm(last, last);
    fleet.run(down);
    const Time reborn = fleet.now;
    fleet.loss = 1;
    fleet.start_vm(last, last);
    for (Time passed{}; passed < 2s; passed += 10ms) {
      if (passed == 400ms) fleet.loss = 0;
      const Ruling ruling = fleet.machines[0].agent->ruling(Simulation::key(last), fleet.now);
      ASSERT_GT(ruling.reset_before, crashed);
      ASSERT_LT(ruling.reset_before, reborn);
      ASSERT_NE(ruling.presumption, Presumption::kLost);
      fleet.run(10ms);
    }
  }
}

// As when an agent comes back to an old process id, or a closed socket is still delivering.
TEST_P(Fleet, ADeathThatIsMistakenResetsNothing) {
  std::vector<size_t> sockets{fleet.connect(0, last, Simulation::Traffic::kBusy)};
  while (sockets.size() < 30) sockets.push_back(fleet.connect(0, last));
  fleet.run(3s);
  fleet.leave(fleet.run_of(last), last, true);
  fleet.run(10s);
  for (const size_t socket : sockets) EXPECT_TRUE(fleet.sockets[socket].open());
}

TEST_P(Fleet, ALateVerdictCoversWhatTheDeadVmSaidLast) {
  const size_t socket = fleet.connect(0, last, Simulation::Traffic::kBusy);
  fleet.machines[0].paused = true;
  fleet.leave(fleet.run_of(last), last, true);
  fleet.run(300ms);
  fleet.runs[fleet.run_of(last)].frozen = true;
  fleet.run(3s);
  fleet.resume_agent(0);
  fleet.run(450ms);
  EXPECT_FALSE(fleet.sockets[socket].open());
}

TEST_P(Fleet, ReplayedAndAlteredDatagramsChangeNothing) {
  std::vector<std::pair<Node::Datagram, Endpoint>> recorded;
  fleet.tap = [&](const Node::Datagram& datagram, const Endpoint& source) {
    recorded.emplace_back(datagram, source);
  };
  fleet.restart_agent(last);
  fleet.run(2s);
  fleet.crash_vm(last, last);
  fleet.run(1s);
  fleet.tap = {};
  // Every agent starts afresh, so only the replay could tell them of the crash.
  for (size_t host = 0; host < hosts; ++host) fleet.restart_agent(host);
  fleet.run(3s);
  for (auto& [datagram, source] : recorded) {
    ASSERT_LE(datagram.bytes.size(), kLargestDatagram);
    fleet.deliver(datagram, source);
    datagram.bytes[seed % datagram.bytes.size()] ^= 1;
    fleet.deliver(datagram, source);
    fleet.run(1ms);
  }
  size_t rejected = 0;
  for (auto& machine : fleet.machines) {
    EXPECT_EQ(machine.agent->directory().find(Simulation::key(last)), nullptr);
    rejected += machine.agent->counters().rejected;
  }
  EXPECT_EQ(rejected, recorded.size());
}

INSTANTIATE_TEST_SUITE_P(Sizes, Fleet, testing::Values(2, 6, 64));

TEST(LargeFleet, ACrashIsNoticedThoughItsWatchersAgentsAreDown) {
  Simulation fleet(30, 1, test_seed());
  for (size_t host = 10; host < 18; ++host) fleet.machines[host].agent.reset();
  fleet.migrate(0, 0, 1);
  fleet.run(15s);
  const Time crashed = fleet.now;
  fleet.crash_host(18);
  fleet.run(5s);
  EXPECT_LE(fleet.slowest(18, crashed), kPromise);
}

TEST(LargeFleet, AHostThatOthersCanHearIsNotSilent) {
  Simulation fleet(30, 1, test_seed());
  fleet.cut = [](size_t from, size_t to) { return std::minmax(from, to) == std::minmax<size_t>(7, 8); };
  fleet.run(10s);
  EXPECT_EQ(fleet.condemnations(), 0);
  const Time crashed = fleet.now;
  fleet.crash_host(8);
  fleet.run(5s);
  EXPECT_LE(fleet.slowest(8, crashed), kPromise);
}

// HostBoot 7 watches host 8, and host 20 does not. Its gap begins with the alarm.
TEST(LargeFleet, ShortGapsOnTwoLinksDoNotAddUp) {
  for (Time second = 300ms; second <= 900ms; second += 100ms) {
    Simulation fleet(30, 1, test_seed());
    const Time start = fleet.now;
    fleet.cut = [&](size_t from, size_t to) {
      if (from != 8 && to != 8) return false;
      const size_t other = from + to - 8;
      const Time passed = fleet.now - start - (other == 20 ? second : 0ms);
      return (other == 7 || other == 20) && passed >= 0ms && passed < 950ms;
    };
    fleet.run(5s);
    EXPECT_EQ(fleet.condemnations(), 0) << second.count();
  }
}

TEST(LargeFleet, AShortCutJustAfterAnotherHostsCrashIsNoVerdict) {
  for (Time later = 200ms; later <= 800ms; later += 100ms) {
    Simulation fleet(30, 1, test_seed());
    fleet.crash_host(8);
    fleet.run(later);
    fleet.machines[20].side = 1;
    fleet.run(950ms);
    fleet.machines[20].side = 0;
    fleet.run(5s);
    EXPECT_EQ(fleet.condemnations(), 29) << later.count();
  }
}

// HostBoot 2 still places VM 1 on host 1, as it was cut off when that VM moved to host 0.
TEST(SmallFleet, AVmThatArrivesJustAfterAHealIsNotTakenToHaveCrossed) {
  Simulation fleet(3, 1, test_seed());
  fleet.machines[2].side = 1;
  fleet.run(3s);
  fleet.migrate(1, 1, 0);
  fleet.crash_host(1);
  fleet.run(1s);
  fleet.machines[2].side = 0;
  while (fleet.machines[2].agent->reachable_hosts() == 0) fleet.run(1ms);
  fleet.machines[2].side = 1;  // so that no record gets through in time
  EXPECT_EQ(fleet.migrate(1, 0, 2), fleet.now);
}

// HostBoot 3 judges host 2, and sleeps through its reboot and VM 0's move to it.
TEST(SmallFleet, AVerdictFromBeforeAPauseDoesNotTurnAShortCutIntoALongOne) {
  for (const Time cut : {990ms, 5000ms}) {
    Simulation fleet(4, 1, test_seed());
    fleet.crash_host(2);
    fleet.run(3s);
    fleet.machines[3].paused = true;
    fleet.reboot(2);
    fleet.run(1s);
    fleet.migrate(0, 0, 2);
    fleet.run(2s);
    fleet.machines[2].side = 1;
    const Time began = fleet.now;
    fleet.resume_agent(3);
    fleet.run(cut);
    fleet.machines[2].side = 0;
    fleet.run(3s);
    if (cut < 1s) {
      EXPECT_FALSE(fleet.machines[3].condemned.contains(Simulation::key(0)));
    } else {
      EXPECT_LE(fleet.slowest(0, began, [](const auto& machine) { return machine.host.endpoint.port == 4; }),
                kPromise);
    }
  }
}

TEST(LargeFleet, AnAgentWithNoStateLearnsOfAHostThatDiedMeanwhile) {
  Simulation fleet(30, 1, test_seed());
  fleet.machines[5].agent.reset();
  fleet.crash_host(20);
  fleet.run(5s);
  const Time restarted = fleet.now;
  fleet.restart_agent(5);
  fleet.run(5s);
  EXPECT_LE(fleet.slowest(20, restarted), kPromise);
}

TEST(SmallFleet, ForgetsTheDeadAndTakesAForgottenHostBack) {
  Simulation fleet(5, 1, test_seed());
  fleet.crash_vm(0, 0);
  fleet.machines[4].side = 1;
  fleet.run(kMemory + 2min);
  EXPECT_EQ(fleet.machines[1].agent->known_hosts(), 3);
  EXPECT_EQ(fleet.machines[1].agent->directory().size(), 3);
  fleet.machines[4].side = 0;
  fleet.run(5s);
  for (auto& machine : fleet.machines) EXPECT_EQ(machine.agent->directory().size(), 4);
}

TEST(Message, SurvivesEncodingAndNoTruncationCrashesTheDecoder) {
  Message message;
  message.kind = DatagramKind::kUpdate;
  message.records.assign(kRecordsPerMessage, {Simulation::key(7), 3, 4, VmFate::kDead, 900ms, {}, {5, 6}});
  const std::string bytes = encode(message, 1000ms);
  EXPECT_LE(bytes.size() + sizeof(Secret::Tag), kLargestDatagram);
  EXPECT_EQ(decode(bytes, 5000ms).value().records.back().since, 4900ms);
  size_t accepted = 0;
  for (size_t size = 0; size < bytes.size(); ++size) accepted += decode(bytes.substr(0, size), 0ms) ? 1 : 0;
  EXPECT_EQ(accepted, kRecordsPerMessage);
  EXPECT_FALSE(decode('\x7f' + bytes.substr(1), 0ms)) << "a kind that is not known";
}

}  // namespace
}  // namespace nearwire::fleet
