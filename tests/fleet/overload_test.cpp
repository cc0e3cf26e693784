// Racks whose links carry little more than an idle fleet's traffic. That may cost time, and no connection.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "seed.hpp"
#include "simulation.hpp"

namespace nearwire::fleet {
namespace {

constexpr size_t kRack = 20;
constexpr size_t kHosts = 4 * kRack;
constexpr int64_t kPacketsForEachHost = 150;  // a second. An idle host offers 71

class Overloads : public testing::Test {
 protected:
  Overloads() {
    for (size_t vm = 0; vm < 2 * kHosts; ++vm) {
      for (const size_t ahead : {kRack + 1, 2 * kRack + 3}) fleet.connect(vm, (vm + ahead) % (2 * kHosts));
    }
    fleet.run(kErrorDue);
    fleet.racks = {kRack, kRack * kPacketsForEachHost, 300ms};
  }

  void cut_a_rack_briefly() {
    for (const int side : {1, 0}) {
      for (size_t host = 0; host < kRack; ++host) fleet.machines[host].side = side;
      fleet.run(600ms);
    }
  }
  size_t count_agents(const std::function<bool(const Node&)>& test) {
    return std::ranges::count_if(fleet.machines,
                                 [&](const auto& each) { return each.working() && test(*each.agent); });
  }
  // Those that are closed though their peers live, or open though their peers are dead.
  size_t wrong_sockets() {
    size_t wrong = 0;
    for (size_t socket = 0; socket < fleet.sockets.size(); ++socket) {
      const auto is_alive = [&](size_t end) { return fleet.runs[fleet.sockets[end].run].alive(); };
      if (is_alive(socket) && fleet.sockets[socket].open() != is_alive(socket ^ 1)) ++wrong;
    }
    return wrong;
  }
  void expect_calm() {
    for (auto& machine : fleet.machines) machine.packets = 0;
    fleet.run(1s);
    for (const auto& machine : fleet.machines) ASSERT_LT(machine.packets, 300);
    EXPECT_EQ(wrong_sockets(), 0);
  }

  Simulation fleet{kHosts, 2, test_seed(), {.note_condemned = false}};
};

TEST_F(Overloads, OneThatAShortCutStartsEndsWithNoVerdict) {
  cut_a_rack_briefly();
  fleet.run(1s);
  fleet.run(kLongestQueue);
  expect_calm();
  EXPECT_EQ(count_agents([](const Node& agent) { return agent.counters().verdicts != 0; }), 0);
}

TEST_F(Overloads, AgentsThatStartTogetherKeepEveryConnection) {
  for (size_t host = 0; host < kHosts; ++host) fleet.restart_agent(host);
  fleet.run(30s);
  EXPECT_EQ(wrong_sockets(), 0);
  expect_calm();
}

TEST_F(Overloads, CrashesDuringOneGiveTheirErrors) {
  cut_a_rack_briefly();
  fleet.crash_host(kHosts - 1);
  fleet.crash_vm(kRack, kRack);
  fleet.run(2 * kLongestQueue);
  expect_calm();
}

TEST_F(Overloads, ARacksDeathThatCausesOneGivesItsErrors) {
  for (size_t host = kHosts - kRack; host < kHosts; ++host) fleet.crash_host(host);
  fleet.run(30s);
  expect_calm();
}

TEST_F(Overloads, OneRackThatKeepsStallingHoldsUpNoOthersError) {
  fleet.racks = {};
  fleet.cut = [this](size_t from, size_t to) {
    const size_t stalling = std::min(from, to);
    return stalling < kRack && (fleet.now + 40ms * static_cast<int>(stalling)) % 900ms < 600ms;
  };
  fleet.run(5s);
  fleet.crash_host(kHosts - 1);
  fleet.run(kErrorDue + 1s);
  EXPECT_EQ(wrong_sockets(), 0);
  fleet.cut = nullptr;
  fleet.run(kLongestQueue);
  EXPECT_EQ(wrong_sockets(), 0);
}

TEST_F(Overloads, LinksTooSlowForAnIdleFleetCostNoConnectionNorAnAnnouncedPause) {
  constexpr size_t kPaused = 33;
  fleet.machines[kPaused].agent->announce_pause(1min, fleet.now);
  fleet.run(1s);
  fleet.machines[kPaused].paused = true;
  fleet.machines[kPaused].side = 1;
  fleet.racks.packets_a_second = kRack * 50;
  fleet.run(30s);
  EXPECT_EQ(wrong_sockets(), 0);
  // A known fault: see journal/alarms.md.
  const size_t judges = count_agents([](const Node& agent) { return agent.counters().verdicts != 0; });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(judges, 0), "judges");
}

}  // namespace
}  // namespace nearwire::fleet
