// Simulated connections under the faults that once reset living ones, or hid a death. VM h is on host h.
#include <gtest/gtest.h>

#include <cmath>

#include "schedule.hpp"
#include "seed.hpp"

namespace nearwire::fleet {
namespace {

using Traffic = Simulation::Traffic;

constexpr Time kPromise = 2s;

class Evidence : public testing::Test {
 protected:
  Simulation& start(size_t hosts, Time patience = kPatience) {
    return fleet_.emplace(
        hosts, 2, seed,
        Simulation::Options{.clocks_differ = true, .note_condemned = false, .patience = {patience}});
  }
  void TearDown() override {
    if (HasFailure()) std::cerr << "seed " << seed << '\n';
  }

  size_t ended_sockets() const {
    return std::ranges::count(fleet_->sockets, false, &Simulation::TcpEnd::open);
  }

  const uint64_t seed = test_seed();

 private:
  std::optional<Simulation> fleet_;
};

TEST_F(Evidence, BulkTrafficThatFillsAQueueResetsNoIdleConnection) {
  for (const auto queue : {&Simulation::Machine::queue_out, &Simulation::Machine::queue_in}) {
    for (const Traffic bulk : {Traffic::kBulk, Traffic::kDatagrams}) {
      Simulation& fleet = start(64);
      for (size_t vm = 1; vm < 64; ++vm) fleet.connect(vm, 64);
      fleet.connect(0, 30, bulk);
      fleet.machines[0].*queue = 2400ms;
      fleet.run(10s);
      EXPECT_EQ(ended_sockets(), 0);
    }
  }
}

TEST_F(Evidence, ANextOwnerThatDropsStrayPacketsHidesNoDeath) {
  for (const bool host_dies : {false, true}) {
    for (Time down = 50ms; down < 1900ms; down += 100ms) {
      Simulation& fleet = start(3);
      std::vector<size_t> old;
      while (old.size() < 40) old.push_back(fleet.connect(0, 1));
      fleet.run(1s);
      host_dies ? fleet.crash_host(1) : fleet.crash_vm(1, 1);
      fleet.run(down);
      fleet.start_vm(1, 2);
      fleet.runs[fleet.run_of(1)].has_firewall = true;
      const size_t young = fleet.connect(0, 1);
      fleet.run(kPromise - down);
      for (const size_t socket : old)
        ASSERT_FALSE(fleet.sockets[socket].open()) << host_dies << ' ' << down.count();
      fleet.run(5s);
      ASSERT_TRUE(fleet.sockets[young].open()) << host_dies << ' ' << down.count();
    }
  }
}

TEST_F(Evidence, OneHostThatHearsTwoRacksKeepsTheirConnectionsAndCarriesTheirNews) {
  Simulation& fleet = start(64);
  for (size_t vm = 0; vm < 31; ++vm) fleet.connect(vm, vm + 32);
  fleet.cut = [](size_t from, size_t to) { return from != 63 && to != 63 && (from < 32) != (to < 32); };
  fleet.run(4s);
  EXPECT_EQ(ended_sockets(), 0);
  fleet.crash_vm(40, 40);
  fleet.crash_host(50);
  fleet.run(kPromise);
  EXPECT_FALSE(fleet.sockets[2 * 8].open());
  EXPECT_FALSE(fleet.sockets[2 * 18].open());
  EXPECT_EQ(ended_sockets(), 2);
}

TEST_F(Evidence, OneIdleConnectionOutlivesACutOfTheAgentsUnderLoss) {
  Simulation& fleet = start(2);
  fleet.connect(0, 1);
  const size_t busy = fleet.connect(0, 1, Traffic::kBusy);
  fleet.machines[0].agent_cut_off = true;
  fleet.loss = 0.2;
  fleet.run(3s);
  fleet.close(busy);
  fleet.run(10min);
  EXPECT_EQ(ended_sockets(), 2);
  fleet.crash_host(1);
  fleet.run(kPromise);
  EXPECT_FALSE(fleet.sockets[0].open());
}

TEST_F(Evidence, AVmThatHasLeftIsNoSignOfItsOldHostsLife) {
  Simulation& fleet = start(4);
  const size_t to_the_moved = fleet.connect(2, 0, Traffic::kBusy);
  const size_t to_the_dead = fleet.connect(2, 4);
  fleet.machines[1].paused = true;
  fleet.depart(0, 0);
  fleet.runs[fleet.run_of(0)].host = 1;
  fleet.run(50ms);
  fleet.crash_host(0);
  fleet.run(kPromise);
  EXPECT_FALSE(fleet.sockets[to_the_dead].open());
  fleet.run(10s);
  EXPECT_TRUE(fleet.sockets[to_the_moved].open());
}

// Host 1 misses the move. Then the old host dies and the new one cannot speak, so only the others can tell
// it.
TEST_F(Evidence, AHostThatMissedAMoveLearnsOfItWhenTheOldHostDies) {
  for (const size_t hosts : {4, 16}) {
    Simulation& fleet = start(hosts);
    const size_t to_the_moved = fleet.connect(1, 0, Traffic::kBusy);
    const size_t to_the_dead = fleet.connect(1, hosts, Traffic::kBusy);
    for (const size_t vm : {2, 3}) fleet.connect(1, vm, Traffic::kBusy);
    fleet.connect(2, 3, Traffic::kBusy);
    fleet.machines[1].agent_cut_off = true;
    fleet.run(3250ms);
    fleet.migrate(0, 0, 3);
    fleet.run(20ms);
    fleet.machines[3].agent_cut_off = true;
    fleet.run(1150ms);
    fleet.crash_host(0);
    fleet.run(540ms);
    fleet.machines[1].agent_cut_off = false;
    fleet.run(kPromise);
    EXPECT_FALSE(fleet.sockets[to_the_dead].open()) << hosts;
    fleet.run(490ms);
    fleet.machines[3].agent_cut_off = false;
    fleet.run(5s);
    EXPECT_TRUE(fleet.sockets[to_the_moved].open()) << hosts;
    EXPECT_EQ(ended_sockets(), 1) << hosts;
  }
}

// The VM's last incarnation has moved often, so its version is high, and a fresh host knows nothing of it.
TEST_F(Evidence, AHostThatBootsWithNoNetworkStillHasItsVmsBelieved) {
  for (const bool whole_host : {false, true}) {
    Simulation& fleet = start(3);
    for (int move = 0; move < 10; ++move) {
      fleet.migrate(1, 1 + move % 2, 2 - move % 2);
      fleet.run(100ms);
    }
    fleet.crash_vm(1, 1);
    fleet.run(1s);
    for (const size_t host : {1, 2}) fleet.crash_host(host);
    fleet.machines[2].side = 1;
    fleet.reboot(2);
    fleet.start_vm(1, 2);
    fleet.run(3s);
    fleet.machines[2].side = 0;
    fleet.run(3s);
    const size_t socket = fleet.connect(0, 1);
    fleet.run(3s);
    ASSERT_TRUE(fleet.sockets[socket].open());
    EXPECT_EQ(fleet.machines[0].agent->directory().find(Simulation::key(1))->host, fleet.machines[2].host);
    whole_host ? fleet.crash_host(2) : fleet.crash_vm(1, 2);
    fleet.run(kPromise);
    EXPECT_FALSE(fleet.sockets[socket].open());
  }
}

TEST_F(Evidence, AQuickRestartUnderLossHidesTheDeathFromNoSocket) {
  for (const size_t next_host : {1, 2}) {
    for (const bool whole_host : {false, true}) {
      if (whole_host && next_host == 1) continue;
      Simulation& fleet = start(3);
      for (int made = 0; made < 1000; ++made) fleet.connect(0, 1);
      fleet.loss = 0.2;
      fleet.run(1s);
      fleet.machines[0].side = 1;
      whole_host ? fleet.crash_host(1) : fleet.crash_vm(1, 1);
      fleet.run(100ms);
      fleet.start_vm(1, next_host);
      fleet.run(400ms);
      fleet.machines[0].side = 0;
      fleet.run(kPromise - 500ms);
      EXPECT_EQ(ended_sockets(), 1000) << next_host << whole_host;
    }
  }
}

TEST_F(Evidence, AWaitingConnectFailsHoweverLateTheNews) {
  for (const Time late : {0ms, 1100ms, 1600ms, 60000ms}) {
    Simulation& fleet = start(2);
    const size_t socket = fleet.connect(0, 1, Traffic::kConnecting);
    fleet.machines[0].paused = true;
    fleet.crash_vm(1, 1);
    fleet.run(late);
    fleet.resume_agent(0);
    fleet.run(std::max<Time>(kPromise - late, 400ms));
    EXPECT_FALSE(fleet.sockets[socket].open()) << late.count();
  }
}

TEST_F(Evidence, AVerdictThatIsAppliedLateIsCheckedAgainFirst) {
  Simulation& fleet = start(64);
  fleet.connect(0, 30);
  fleet.runs[fleet.run_of(0)].stalled = true;
  fleet.machines[30].side = 1;
  fleet.runs[fleet.run_of(30)].stalled = true;
  fleet.run(3s);
  fleet.machines[30].side = 0;
  fleet.machines[30].paused = true;
  fleet.cut = [](size_t from, size_t to) { return (from == 30 && to != 45) || (to == 30 && from != 45); };
  fleet.run(600ms);
  fleet.end_stall(fleet.run_of(0));
  fleet.run(5s);
  EXPECT_EQ(ended_sockets(), 0);
}

TEST_F(Evidence, AnUnannouncedNextOwnerOutlivesAShortPartitionAndDiesWithItsHost) {
  Simulation& fleet = start(4);
  fleet.machines[1].agent_cut_off = true;
  fleet.connect(6, 5, Traffic::kBusy);
  fleet.crash_vm(2, 2);
  fleet.run(3s);
  fleet.start_vm(2, 1);
  const size_t socket = fleet.connect(0, 2);
  fleet.run(3s);
  fleet.machines[1].side = 1;
  fleet.restart_agent(0, true);
  fleet.run(700ms);
  fleet.machines[1].side = 0;
  fleet.run(3s);
  ASSERT_TRUE(fleet.sockets[socket].open());
  fleet.crash_host(1);
  fleet.run(kPromise);
  EXPECT_FALSE(fleet.sockets[socket].open());
}

// Its two arrivals get the same version, and the one on the host that reboots outranks the other.
TEST_F(Evidence, ARebootedHostCannotBuryAVmThatHadJustLeftIt) {
  Simulation& fleet = start(3);
  fleet.connect(4, 1);
  fleet.connect(0, 1);
  fleet.cut = [](size_t, size_t to) { return to == 1; };
  fleet.migrate(1, 1, 2);
  fleet.run(100ms);
  fleet.migrate(1, 2, 1);
  fleet.crash_host(2);
  fleet.run(100ms);
  fleet.reboot(2);
  fleet.run(500ms);
  fleet.cut = nullptr;
  fleet.run(5s);
  EXPECT_EQ(fleet.machines[0].agent->directory().find(Simulation::key(1))->fate, VmFate::kRunning);
  EXPECT_EQ(ended_sockets(), 0);
  fleet.crash_vm(1, 1);
  fleet.run(kPromise);
  EXPECT_EQ(ended_sockets(), 2);
}

TEST_F(Evidence, NewsThatWaitedInAQueueKeepsItsAge) {
  Simulation& fleet = start(2);
  const Time crashed = fleet.now;
  fleet.machines[1].queue_out = 3s;
  fleet.crash_vm(1, 1);
  fleet.run(4s);
  Simulation::Machine& partner = fleet.machines[0];
  const Time believed = partner.agent->directory().find(Simulation::key(1))->since - partner.clock;
  EXPECT_NEAR(believed.count(), crashed.count(), 5);
}

TEST_F(Evidence, ALongerPatienceKeepsConnectionsThroughALongerPartition) {
  for (const Time patience : {Time(10s), kGreatestAge}) {
    Simulation& fleet = start(3, patience);
    const size_t socket = fleet.connect(0, 1);
    const size_t to_the_crashing = fleet.connect(0, 2);
    fleet.machines[1].side = 1;
    fleet.run(9s);
    fleet.crash_vm(2, 2);
    fleet.run(500ms);
    fleet.machines[1].side = 0;
    fleet.run(20s);
    EXPECT_TRUE(fleet.sockets[socket].open() && fleet.sockets[socket + 1].open());
    EXPECT_FALSE(fleet.sockets[to_the_crashing].open());

    const Time crashed = fleet.now;
    fleet.crash_host(1);
    fleet.run(2h);
    if (patience == kGreatestAge) {
      EXPECT_TRUE(fleet.sockets[socket].open());
      fleet.reboot(1);
      fleet.run(kPromise);
      EXPECT_FALSE(fleet.sockets[socket].open());
    } else {
      EXPECT_NEAR((fleet.sockets[socket].ended - crashed).count(), patience.count(), 400);
    }
  }
}

// journal/asking-before-a-reset.md has the sum, for a loss at which no test could wait for a false verdict.
// At 60% they can be counted. The other host has no agent, so the echoes are all there is.
TEST_F(Evidence, FalseVerdictsAreNoCommonerThanTheSumSays) {
  constexpr double kLoss = 0.6;
  constexpr Time kSpan = 10h;
  constexpr int kEchoes = 36;
  Simulation& fleet = start(2);
  fleet.kill_agent(1);
  fleet.loss = kLoss;
  fleet.run(kSpan);
  const double unanswered = 1 - (1 - kLoss) * (1 - kLoss);
  const double most = static_cast<double>(kSpan / kHeartbeat) * std::pow(unanswered, kEchoes);
  const auto verdicts = static_cast<double>(fleet.machines[0].agent->counters().verdicts);
  RecordProperty("verdicts", std::to_string(verdicts) + " of at most " + std::to_string(most));
  EXPECT_LT(verdicts, most);
  EXPECT_GT(verdicts, most / 20);
}

// Fixed seeds. The program fleet_schedules plays fresh ones, and many more.
TEST(Schedules, KeepEveryPromise) {
  Findings all;
  for (const auto& [hosts, count] : {std::pair(64, 20), std::pair(8, 300), std::pair(3, 300)}) {
    for (int seed = 1; seed <= count; ++seed) {
      const Played played = play_schedule(hosts, seed);
      EXPECT_TRUE(played.findings.clean()) << hosts << " hosts, seed " << seed << '\n'
                                           << played.story << played.findings.breaches();
      all.add(played.findings);
    }
  }
  EXPECT_GT(all.deaths_heard, 1000);
  EXPECT_GT(all.partition_resets, 100);
}

// Each of these once broke a promise.
TEST(Schedules, WithRareMeetingsOfFaultsKeepThemToo) {
  for (const auto& [hosts, seed] :
       {std::pair(64, 9003182), {64, 9007727}, {64, 11001357}, {5, 300863}, {5, 303370}, {5, 306081}}) {
    const Played played = play_schedule(hosts, seed);
    EXPECT_TRUE(played.findings.clean()) << played.story << played.findings.breaches();
  }
}

TEST(Referee, FindsAFalseResetAndAMissedDeath) {
  Simulation fleet(3, 1, 1, {.note_condemned = false});
  const size_t living = fleet.connect(0, 1);
  fleet.connect(0, 2);
  Referee referee(fleet);
  fleet.run(2s);
  fleet.on_reset(living, 0);
  fleet.runs[2].died = fleet.now;  // and nobody sees it
  fleet.run(5s);
  const Findings findings = referee.conclude();
  EXPECT_EQ(findings.false_resets.size(), 1);
  EXPECT_EQ(findings.missed_deaths.size(), 1);
}

}  // namespace
}  // namespace nearwire::fleet
