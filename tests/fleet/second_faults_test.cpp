// Simulated second faults that once made an error late, and simulated connections that have lost one end.
#include <gtest/gtest.h>

#include "schedule.hpp"
#include "seed.hpp"

namespace nearwire::fleet {
namespace {

using Traffic = Simulation::Traffic;

constexpr Time kPromise = 2s;
const Simulation::Options kSockets{.clocks_differ = true, .note_condemned = false};

// Host 20 watches neither the host that crashes nor any of its watchers.
TEST(SecondFault, APartnersHostThatIsCutOffBeforeTheAlarmHasBegunItsOwnCount) {
  for (Time later = 100ms; later <= 900ms; later += 100ms) {
    Simulation fleet(30, 1, test_seed(), kSockets);
    const size_t socket = fleet.connect(20, 8);
    fleet.run(later);
    fleet.crash_host(8);
    fleet.run(later);
    fleet.machines[20].side = 1;
    fleet.run(kPromise - later);
    EXPECT_FALSE(fleet.sockets[socket].open()) << later.count();
  }
}

TEST(SecondFault, ARackThatDiesAtOnceLeavesTimeForTheSweeps) {
  for (Time phase{}; phase < 600ms; phase += 100ms) {
    Simulation fleet(30, 1, test_seed());
    fleet.run(phase);
    const Time crashed = fleet.now;
    for (size_t host = 8; host < 20; ++host) fleet.crash_host(host);
    fleet.run(3s);
    for (size_t vm = 8; vm < 20; ++vm) EXPECT_LE(fleet.slowest(vm, crashed), 1650ms) << vm;
  }
}

// It has a connection before the old owner's death is reported. Then a queue holds its answers, and its agent
// is cut off.
TEST(SecondFault, AStandbyThatCannotBeAnnouncedKeepsItsConnections) {
  constexpr size_t kJudge = 0;
  constexpr size_t kOld = 1;
  constexpr size_t kStandby = 2;
  constexpr size_t kHosts = 3;
  for (uint64_t seed = test_seed(); seed < test_seed() + 400; ++seed) {
    std::mt19937_64 random(seed);
    const auto up_to = [&](Time most) { return Time(random() % most.count()); };
    const auto either = [&](auto one, auto other) { return random() % 2 == 0 ? one : other; };
    Simulation fleet(kHosts, 2, seed, kSockets);
    Simulation::Machine& standby = fleet.machines[kStandby];
    const size_t old = fleet.run_of(kOld);
    const size_t doomed = fleet.connect(kJudge, kOld);
    if (either(true, false)) fleet.connect(kHosts + kJudge, kHosts + kStandby);
    standby.agent_cut_off = true;
    fleet.run(up_to(3s));
    fleet.runs[old].died = fleet.now;
    fleet.start_vm(kOld, kStandby);
    const size_t kept = fleet.connect(kJudge, kOld, either(Traffic::kBusy, Traffic::kIdle));
    fleet.run(up_to(300ms));
    fleet.leave(old, kOld, true);
    fleet.at(fleet.now + up_to(3s), [&] { standby.agent_cut_off = false; });
    fleet.run(kTick + up_to(1500ms));
    const size_t receiver = kHosts + either(kJudge, kOld);
    fleet.connect(kStandby, receiver, either(Traffic::kBulk, Traffic::kDatagrams));
    *either(&standby.queue_out, &standby.queue_in) = up_to(3s);
    fleet.run(kLongestQueue / 2);
    standby.queue_out = standby.queue_in = 0ms;
    fleet.run(kLongestQueue / 2);
    EXPECT_TRUE(fleet.sockets[kept].open() && fleet.sockets[kept + 1].open()) << seed;
    EXPECT_FALSE(fleet.sockets[doomed].open()) << seed;
  }
}

TEST(SecondFault, AVmsTalkWithItsNewNeighbourDoesNotHideItsLastHostsCrash) {
  for (Time arrival{}; arrival < 1s; arrival += 100ms) {
    Simulation fleet(2, 2, test_seed(), kSockets);
    const size_t socket = fleet.connect(0, 3);
    const size_t moved = fleet.run_of(1);
    fleet.connect(0, 1, Traffic::kBusy);
    fleet.depart(1, 1);
    fleet.run(1s);
    fleet.runs[moved].host = 0;
    fleet.crash_host(1);
    fleet.run(arrival);
    fleet.arrive(moved, 0);
    fleet.run(kPromise - arrival);
    EXPECT_FALSE(fleet.sockets[socket].open()) << arrival.count();
  }
}

TEST(SecondFault, AnArrivedVmsOldPacketsShowAQueueHoweverLateItArrives) {
  for (Time arrival{}; arrival < 2s; arrival += 50ms) {
    Simulation fleet(2, 2, test_seed(), kSockets);
    const size_t socket = fleet.connect(0, 3);
    const size_t moved = fleet.run_of(1);
    fleet.connect(1, 0, Traffic::kDatagrams);
    fleet.run(1s);
    fleet.machines[0].queue_in = 3s;
    fleet.run(arrival);
    fleet.depart(1, 1);
    fleet.runs[moved].host = 0;
    fleet.arrive(moved, 0);
    fleet.run(8s);
    EXPECT_TRUE(fleet.sockets[socket].open()) << arrival.count();
  }
}

// The hosts stand in a row, and each reaches only its neighbours.
TEST(SecondFault, NewsCrossesAnyNumberOfHosts) {
  Simulation fleet(5, 1, test_seed(), kSockets);
  const size_t socket = fleet.connect(3, 0);
  fleet.cut = [](size_t from, size_t to) { return std::max(from, to) - std::min(from, to) > 1; };
  fleet.run(5s);
  ASSERT_TRUE(fleet.sockets[socket].open());
  fleet.crash_vm(0, 0);
  fleet.run(kPromise);
  EXPECT_FALSE(fleet.sockets[socket].open());
}

// Host 1 misses the move, and takes the VM's packets for signs of its old host's life.
TEST(SecondFault, AWitnessTellsOfAMoveThatNoHostPassesOn) {
  for (const bool is_announced : {false, true}) {
    Simulation fleet(4, 2, test_seed(), kSockets);
    const size_t to_the_moved = fleet.connect(1, 0, Traffic::kBusy);
    const size_t to_the_dead = fleet.connect(1, 4, Traffic::kBusy);
    for (const size_t vm : {2, 3}) fleet.connect(1, vm, Traffic::kBusy);
    fleet.connect(2, 7, Traffic::kBusy);
    fleet.machines[1].agent_cut_off = true;
    fleet.run(3s);
    fleet.machines[3].agent_cut_off = !is_announced;
    fleet.migrate(0, 0, 3);
    fleet.run(20ms);
    fleet.machines[3].agent_cut_off = true;
    if (is_announced) fleet.restart_agent(2, true);
    fleet.run(1s);
    fleet.crash_host(0);
    fleet.run(500ms);
    fleet.machines[1].agent_cut_off = false;
    fleet.run(kPromise);
    EXPECT_FALSE(fleet.sockets[to_the_dead].open()) << is_announced;
    fleet.run(5s);
    EXPECT_TRUE(fleet.sockets[to_the_moved].open()) << is_announced;
  }
}

// One round trip begins when the silence first shows. Nothing more is added to that.
TEST(SecondFault, AHostsCrashBehindAStandingQueueTakesOneRoundTripMore) {
  Simulation fleet(3, 1, test_seed(), kSockets);
  const size_t socket = fleet.connect(0, 1);
  fleet.connect(0, 2, Traffic::kDatagrams);
  fleet.machines[0].queue_in = 900ms;
  fleet.run(5s);
  fleet.crash_host(1);
  fleet.run(2 * 900ms + 1100ms);
  EXPECT_FALSE(fleet.sockets[socket].open());
}

TEST(Queue, OneThatHoldsUpTheNewsOfAnArrivalCostsNoConnection) {
  for (const Time head_start : {0ms, 5000ms}) {
    Simulation fleet(4, 2, test_seed(), kSockets);
    const size_t socket = fleet.connect(2, 0);
    fleet.connect(1, 3, Traffic::kBulk);
    fleet.machines[1].queue_out = 2500ms;
    fleet.run(head_start);
    fleet.migrate(0, 0, 1);
    fleet.leave(fleet.run_of(0), 0, true);
    fleet.run(10s);
    EXPECT_TRUE(fleet.sockets[socket].open()) << head_start.count();
  }
}

// The first datagrams of a session all wait, so the death and the next owner's start both seem later than
// they were.
TEST(Queue, AMisjudgedClockCostsAPausedNextOwnerNoConnection) {
  Simulation fleet(2, 2, test_seed(), kSockets);
  fleet.connect(2, 3, Traffic::kBulk);
  fleet.kill_agent(0);
  fleet.crash_vm(1, 1);
  fleet.run(100ms);
  fleet.start_vm(1, 1);
  const size_t socket = fleet.connect(0, 1);
  fleet.runs[fleet.run_of(1)].frozen = true;
  fleet.machines[1].queue_out = 400ms;
  fleet.restart_agent(0, true);
  fleet.run(10s);
  EXPECT_TRUE(fleet.sockets[socket].open());
}

TEST(Silence, AVmThatIsWronglyReportedDeadKeepsItsConnectionsUnderLoss) {
  Simulation fleet(2, 1, test_seed(), kSockets);
  for (int made = 0; made < 500; ++made) fleet.connect(0, 1);
  fleet.loss = 0.2;
  fleet.run(1s);
  fleet.leave(fleet.run_of(1), 1, true);
  fleet.run(5s);
  EXPECT_TRUE(std::ranges::all_of(fleet.sockets, &Simulation::TcpEnd::open));
}

// The next owner drops stray packets. Its agent is away for longer than challenges once
// went on.
TEST(Silence, ASocketThatNoChallengeReachesEndsOnceThePeersAgentCanSay) {
  Simulation fleet(3, 1, test_seed(), kSockets);
  const size_t socket = fleet.connect(0, 1);
  fleet.run(1s);
  fleet.machines[0].paused = true;
  fleet.crash_vm(1, 1);
  fleet.run(200ms);
  fleet.sockets[socket].heard = fleet.now;  // the dead VM's kernel was still delivering
  fleet.run(200ms);
  fleet.start_vm(1, 2);
  fleet.runs[fleet.run_of(1)].has_firewall = true;
  fleet.run(50ms);
  fleet.machines[2].paused = true;
  fleet.resume_agent(0);
  fleet.run(5min);
  ASSERT_TRUE(fleet.sockets[socket].open());
  fleet.resume_agent(2);
  fleet.run(35s);
  EXPECT_FALSE(fleet.sockets[socket].open());
}

TEST(Silence, TwoShortCutsAroundAnAgentsAbsenceAreNoVerdict) {
  Simulation fleet(2, 1, test_seed(), kSockets);
  const size_t socket = fleet.connect(0, 1);
  fleet.machines[1].side = 1;
  fleet.run(700ms);
  fleet.kill_agent(0);
  fleet.machines[1].side = 0;
  fleet.run(1s);
  fleet.machines[1].side = 1;
  fleet.restart_agent(0, true);
  fleet.run(900ms);
  fleet.machines[1].side = 0;
  fleet.run(3s);
  EXPECT_TRUE(fleet.sockets[socket].open());
}

// A kernel that lacks the connection is the only one that can end it here, and the way to it loses packets.
TEST(SecondFault, LostChallengesAreRepeatedInTime) {
  Simulation fleet(3, 1, test_seed(), kSockets);
  for (int made = 0; made < 300; ++made) fleet.connect(0, 1);
  fleet.run(1s);
  fleet.loss = 0.2;
  fleet.runs[fleet.run_of(1)].died = fleet.now;
  fleet.start_vm(1, 2);
  fleet.run(kPromise);
  for (size_t socket = 0; socket < fleet.sockets.size(); socket += 2)
    EXPECT_FALSE(fleet.sockets[socket].open());
}

// The partner's arrival brings a sweep, in a short pause of an owner that no agent knows yet.
TEST(Silence, AnIdleConnectionToANextOwnerIsAskedForLongerThanAShortPause) {
  Simulation fleet(3, 1, test_seed(), kSockets);
  fleet.connect(0, 1);
  fleet.run(1s);
  fleet.crash_vm(1, 1);
  fleet.run(300ms);
  const size_t next = fleet.start_unregistered_vm(1, 1);
  const size_t socket = fleet.connect(0, 1);
  fleet.run(3s);
  fleet.runs[next].frozen = true;
  fleet.migrate(0, 0, 2);
  fleet.run(900ms);
  fleet.runs[next].frozen = false;
  fleet.run(3s);
  EXPECT_TRUE(fleet.sockets[socket].open());
}

// Host 1 answers no probe, as behind a sudden queue. The first datagrams of its new agent are all that is
// heard.
TEST(Silence, AnAgentsFirstDatagramIsASignOfLife) {
  Simulation fleet(2, 1, test_seed(), kSockets);
  const size_t socket = fleet.connect(0, 1);
  fleet.kill_agent(1);
  fleet.cut = [](size_t from, size_t) { return from == 0; };
  fleet.run(350ms);
  fleet.restart_agent(1, true);
  fleet.run(100ms);
  fleet.kill_agent(1);
  fleet.machines[1].side = 1;
  fleet.run(1100ms);
  fleet.machines[1].side = 0;
  fleet.cut = {};
  fleet.run(3s);
  EXPECT_TRUE(fleet.sockets[socket].open());
}

TEST(Schedules, ThatOnceResetLivingConnectionsOrMissedADeathDoSoNoLonger) {
  for (const auto& [hosts, seed] : {std::pair(64, 7055079),
                                    {64, 7022098},
                                    {64, 33001515},
                                    {3, 820382},
                                    {3, 45013503},
                                    {3, 45121628},
                                    {3, 3674},
                                    {3, 101868},
                                    {3, 216183},
                                    {3, 227587},
                                    {3, 514343},
                                    {3, 721831},
                                    {3, 809655},
                                    {3, 911569},
                                    {3, 911796},
                                    {3, 956439},
                                    {5, 205412}}) {
    const Played played = play_schedule(hosts, seed);
    EXPECT_TRUE(played.findings.clean()) << played.story << played.findings.breaches();
  }
}

TEST(Schedules, WithNextOwnersThatOnceLostAConnectionOrHidADeathDoSoNoLonger) {
  for (const int seed : {42004009, 42005025, 42009732, 42011689, 42017443, 42017650, 44022290, 72005186,
                         81011521, 81036772, 81049090, 91020985}) {
    const Played played = play_schedule(3, seed, Repertoire::kLives);
    EXPECT_TRUE(played.findings.clean()) << played.story << played.findings.breaches();
  }
}

TEST(LateNews, OfAPeerWhoseAgentWasAwayForAMinuteFindsALostReset) {
  Simulation fleet(2, 1, 1, {.note_condemned = false});
  const size_t socket = fleet.connect(0, 1);
  fleet.run(1s);
  fleet.kill_agent(0);
  fleet.kill_agent(1);
  fleet.sockets[socket ^ 1].ended = fleet.now;
  fleet.restart_agent(0);
  fleet.run(1min);
  ASSERT_TRUE(fleet.sockets[socket].open());
  fleet.restart_agent(1, true);
  fleet.run(2s);
  EXPECT_FALSE(fleet.sockets[socket].open());
}

// The VM is paused, so only its announcement can save it.
TEST(LateNews, OfAnArrivalBehindAQueueIsAwaitedByANewAgent) {
  for (const Time depth : {1500ms, 2500ms, 3600ms}) {
    for (Time absence{}; absence < 4s; absence += 130ms) {
      Simulation fleet(3, 2, test_seed(), kSockets);
      const size_t socket = fleet.connect(0, 3);
      const size_t moved = fleet.run_of(3);
      fleet.connect(1, 2, Traffic::kDatagrams);
      fleet.machines[1].queue_out = depth;
      fleet.run(5s);
      fleet.runs[moved].frozen = true;
      fleet.lose_in_transit(3, 0);
      fleet.runs[moved].host = 1;
      fleet.arrive(moved, 1);
      fleet.run(1s);
      fleet.kill_agent(0);
      fleet.run(absence);
      fleet.restart_agent(0, true);
      fleet.run(15s);
      EXPECT_TRUE(fleet.sockets[socket].open()) << depth.count() << " " << absence.count();
    }
  }
}

TEST(Schedules, WithNewAgentsThatOnceOverlookedAQueueOrALostResetDoSoNoLonger) {
  for (const int seed : {44024235, 131007495}) {
    const Played played = play_schedule(3, seed, Repertoire::kLives);
    EXPECT_TRUE(played.findings.clean()) << played.story << played.findings.breaches();
  }
}

TEST(Schedules, WithAPartnerThatArrivesAsANextOwnerIsCutOffKeepTheirPromises) {
  const Played played = play_schedule(3, 62006499, Repertoire::kLives);
  EXPECT_TRUE(played.findings.clean()) << played.story << played.findings.breaches();
}

// The causes are in journal/keepers.md.
TEST(Schedules, ThatOnceBrokeAPromiseInManyReplaysKeepItInAll) {
  for (const auto& [hosts, seed] : {std::pair(3, 5559),
                                    {3, 6330},
                                    {3, 102499},
                                    {3, 103510},
                                    {3, 110746},
                                    {24, 1179},
                                    {24, 1354},
                                    {24, 1705}}) {
    for (int replay = 0; replay < 8; ++replay) {
      const Played played = play_schedule(hosts, seed, Repertoire::kLives, replay);
      EXPECT_TRUE(played.findings.clean()) << "seed " << seed << ", replay " << replay << '\n'
                                           << played.story << played.findings.breaches();
    }
  }
}

// Expected failures: see journal/keepers.md.
TEST(Schedules, SomeWithAnUnannouncedVmOrAnAgentThatLostItsFilesStillBreakAPromise) {
  for (const int seed : {115176, 129472, 505594, 509231})
    EXPECT_EQ(play_schedule(3, seed, Repertoire::kLives).findings.false_resets.size(), 1) << seed;
  EXPECT_FALSE(play_schedule(3, 105818, Repertoire::kLives).findings.missed_deaths.empty());
}

TEST(Schedules, WithAwkwardLivesKeepEveryPromise) {
  for (const auto& [hosts, count] : {std::pair(16, 20), std::pair(3, 300)}) {
    for (int seed = 1; seed <= count; ++seed) {
      const Played played = play_schedule(hosts, seed, Repertoire::kLives);
      EXPECT_TRUE(played.findings.clean()) << hosts << " hosts, seed " << seed << '\n'
                                           << played.story << played.findings.breaches();
    }
  }
}

}  // namespace
}  // namespace nearwire::fleet
