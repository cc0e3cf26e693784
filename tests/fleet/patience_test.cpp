// What silence costs under the patient setting, and what an agent learns from it.
#include <gtest/gtest.h>

#include "seed.hpp"
#include "simulation.hpp"

namespace nearwire::fleet {
namespace {

constexpr size_t kHosts = 12;

// Each host has one VM, with a connection to that of every other.
class PatientFleet : public testing::Test {
 protected:
  PatientFleet() {
    for (size_t client = 0; client < kHosts; ++client) {
      for (size_t server = 0; server < client; ++server) fleet.connect(client, server);
    }
    fleet.connect(0, kHosts - 1, Simulation::Traffic::kBusy);
    fleet.run(kErrorDue);
  }

  void cut_off(size_t hosts, Time length, Time between = 0ms) {
    for (size_t host = 0; host < hosts; ++host) {
      fleet.machines[host].side = 1;
      fleet.run(between);
    }
    fleet.run(length - between * static_cast<int>(hosts));
    for (auto& machine : fleet.machines) machine.side = 0;
    fleet.run(kLongestQueue);
  }
  [[nodiscard]] size_t resets() const {
    return std::ranges::count_if(fleet.sockets, std::not_fn(&End::open));
  }
  // Exactly the dead VMs' partners have been reset, all within kErrorDue of `from`.
  void expect_errors(Time from) {
    fleet.run(from + kErrorDue - fleet.now);
    for (size_t socket = 0; socket < fleet.sockets.size(); ++socket) {
      const auto is_alive = [&](size_t end) { return fleet.runs[fleet.sockets[end].run].alive(); };
      if (!is_alive(socket)) continue;
      EXPECT_EQ(fleet.sockets[socket].open(), is_alive(socket ^ 1)) << socket;
      EXPECT_GE(fleet.sockets[socket].ended, from) << socket;
    }
  }
  [[nodiscard]] Time longest_silence() const {
    Time longest{};
    for (const auto& machine : fleet.machines)
      longest = std::max(longest, machine.agent->counters().longest_silence);
    return longest;
  }

  using End = Simulation::TcpEnd;
  Simulation fleet{
      kHosts, 1, test_seed(), {.clocks_differ = true, .note_condemned = false, .patience = kPatient}};
};

TEST_F(PatientFleet, RidesOutAMinuteOfOneHostsSilence) {
  cut_off(1, 1min);
  EXPECT_EQ(resets(), 0);
  EXPECT_NEAR(longest_silence().count(), 60'000, 3'000);
}

TEST_F(PatientFleet, RidesOutTwoMinutesOfARacksSilence) {
  cut_off(4, 2min);
  EXPECT_EQ(resets(), 0);
}

TEST_F(PatientFleet, RidesOutTwoMinutesOfTwoHostsThatFallSilentInTurn) {
  cut_off(2, 2min, 3s);
  EXPECT_EQ(resets(), 0);
}

TEST_F(PatientFleet, ReportsAVmsCrashAtOnce) {
  fleet.crash_vm(3, 3);
  expect_errors(fleet.now);
}

TEST_F(PatientFleet, AndAsSoonAsADeadVmsKernelFallsSilent) {
  constexpr size_t kVm = kHosts - 1;
  fleet.leave(fleet.run_of(kVm), kVm, true);
  fleet.run(kShortCut);
  fleet.runs[fleet.run_of(kVm)].died = fleet.now;
  expect_errors(fleet.now);
}

TEST_F(PatientFleet, ReportsAHostsCrashAfterAMinuteThoughItWasOnceCutOffWithOthers) {
  cut_off(4, 5s);
  fleet.crash_host(3);
  expect_errors(fleet.now + 1min);
}

TEST_F(PatientFleet, ReportsARacksDeathAfterTwoMinutes) {
  for (size_t host = 0; host < 4; ++host) fleet.crash_host(host);
  expect_errors(fleet.now + 2min);
}

TEST_F(PatientFleet, TakesNoRebootForAHealthyHostsSilence) {
  fleet.crash_host(3);
  fleet.run(20s);
  fleet.reboot(3);
  fleet.run(kLongestQueue);
  EXPECT_LT(longest_silence(), kPressingAt);
}

TEST(Stalls, AnAgentThatStoodStillPingsOnlyTheHostsThatItObserves) {
  Simulation fleet(100, 1, test_seed(), {.note_condemned = false});
  fleet.machines[50].paused = true;
  fleet.run(500ms);
  const uint64_t before = fleet.machines[50].agent->counters().echoes;
  fleet.resume_agent(50);
  fleet.run(kHeartbeat);
  EXPECT_LE(fleet.machines[50].agent->counters().echoes - before, 3 * Membership::kObservers);
}

}  // namespace
}  // namespace nearwire::fleet
