#include "agent/placement/planner.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>

namespace nearwire::agent {
namespace {

// A machine whose processes use exactly their loads, at home or spread evenly.
struct Machine {
  explicit Machine(uint32_t count) : other_work(count), planner(numbers(count)) {}

  static std::vector<uint32_t> numbers(uint32_t count) {
    std::vector<uint32_t> cores(count);
    std::iota(cores.begin(), cores.end(), 0);
    return cores;
  }

  // Uneven services, as a mesh has.
  void set_load(double total, int processes = 40, double turn = 30e-6) {
    dwellers.resize(processes);
    for (int index = 0; index < processes; ++index) {
      dwellers[index].load = total * (1 + index % 4) / 2.5 / processes;
      dwellers[index].turn_rate = dwellers[index].load / turn;
    }
  }

  [[nodiscard]] std::map<uint32_t, double> homes() const {
    std::map<uint32_t, double> loads;
    for (const Dweller& dweller : dwellers) {
      for (const uint32_t core : dweller.home) loads[core] += dweller.load / dweller.home.size();
    }
    return loads;
  }

  void plan(int times = 1) {
    for (; times > 0; --times) {
      double roaming = 0;
      for (const Dweller& dweller : dwellers) roaming += dweller.home.empty() ? dweller.load : 0;
      auto ours = homes();
      std::vector<double> idle;
      for (uint32_t core = 0; core < other_work.size(); ++core)
        idle.push_back(std::max(0.0, 1 - other_work[core] - ours[core] - roaming / other_work.size()));
      planner.plan(dwellers, idle);
    }
  }

  std::vector<double> other_work;
  std::vector<Dweller> dwellers;
  Planner planner;
};

TEST(Planner, ALightLoadSharesOneCore) {
  Machine machine(8);
  machine.set_load(0.2);
  machine.plan();
  EXPECT_EQ(machine.homes().size(), 1);
  for (const Dweller& dweller : machine.dwellers) EXPECT_EQ(dweller.home.size(), 1);
}

TEST(Planner, ACrowdSharesItsWholeHearthUntilTheHostIsFull) {
  Machine machine(8);
  for (const auto& [load, cores, each] : {std::tuple{3.0, 5, 5}, {7.5, 7, 1}, {1.5, 3, 3}}) {
    machine.set_load(load, 440);
    machine.plan(20);
    EXPECT_EQ(machine.homes().size(), cores);
    for (const Dweller& dweller : machine.dwellers) ASSERT_EQ(dweller.home.size(), each);
  }
}

TEST(Planner, ACrowdThatIsMostlyOnTcpLeavesNoCoreUnusedWhileItIsShortOfThem) {
  for (const auto& [share, load, cores] :
       {std::tuple{0.4, 3.0, 5}, {0.4, 4.8, 7}, {0.4, 6.9, 8}, {0.85, 4.8, 6}, {0.85, 6.0, 6}}) {
    Machine machine(8);
    machine.other_work[7] = 0.9;
    machine.set_load(load, 440);
    for (Dweller& dweller : machine.dwellers) dweller.ring_share = share;
    machine.plan(20);
    EXPECT_EQ(machine.homes().size(), cores) << share << " on rings at a load of " << load;
  }
}

TEST(Planner, AThirdCoreIsTakenWhileItCostsNothingAndCanBeSpared) {
  for (const auto& [cores, homes] : {std::pair{8, 3}, {3, 2}}) {
    Machine machine(cores);
    machine.set_load(0.6);
    machine.plan(10);
    EXPECT_EQ(machine.homes().size(), homes);
    machine.set_load(1.3);
    machine.plan(3);
    EXPECT_EQ(machine.homes().size(), 2);
  }
}

TEST(Planner, GrowsAtOnceAndEvenly) {
  Machine machine(8);
  machine.set_load(0.2);
  machine.plan();
  machine.set_load(2.7);
  machine.plan();
  ASSERT_EQ(machine.homes().size(), 4);
  for (const auto& [core, load] : machine.homes()) EXPECT_NEAR(load, 2.7 / 4, 0.15);
}

TEST(Planner, GrowsForASmallExcessOnlyIfItLasts) {
  Machine machine(8);
  machine.set_load(1.4);
  machine.plan(2);
  machine.set_load(1.62);
  machine.plan(2);
  EXPECT_EQ(machine.homes().size(), 2);
  machine.plan();
  EXPECT_EQ(machine.homes().size(), 3);
}

TEST(Planner, ShrinksWhenTheCheaperWorkWouldFit) {
  Machine machine(8);
  machine.set_load(2);
  machine.plan(2);
  ASSERT_EQ(machine.homes().size(), 3);
  machine.set_load(1.7);
  machine.plan(3);
  EXPECT_EQ(machine.homes().size(), 2);
}

TEST(Planner, ShrinksOnlyAfterTheLoadHasStayedLow) {
  Machine machine(8);
  machine.set_load(2.7);
  machine.plan(2);
  machine.set_load(0.2);
  machine.plan();
  EXPECT_EQ(machine.homes().size(), 4);
  machine.plan(2);
  EXPECT_EQ(machine.homes().size(), 1);
}

TEST(Planner, ALoadThatPausesFindsItsCoresAgain) {
  Machine machine(8);
  for (const double load : {2.7, 2.7, 1.35, 0.68, 0.34, 0.17, 0.08}) {
    machine.set_load(load);
    machine.plan();
    EXPECT_EQ(machine.homes().size(), 4);
  }
}

TEST(Planner, AThreadedMeshThatPausesKeepsItsPlaces) {
  Machine machine(8);
  machine.set_load(2.5);
  for (Dweller& dweller : machine.dwellers) dweller.is_threaded = true;
  machine.plan(3);
  const std::vector<Dweller> before = machine.dwellers;
  machine.set_load(0.01, 40, 1e-3);
  machine.plan(10);
  EXPECT_TRUE(std::ranges::equal(machine.dwellers, before, {}, &Dweller::home, &Dweller::home));
}

TEST(Planner, ASteadyLoadMovesNobody) {
  Machine machine(32);
  machine.set_load(6, 160);
  machine.plan(10);
  const std::vector<Dweller> before = machine.dwellers;
  machine.plan(50);
  for (size_t index = 0; index < before.size(); ++index) {
    EXPECT_EQ(before[index].home.size(), 1);
    EXPECT_EQ(machine.dwellers[index].home, before[index].home);
  }
}

TEST(Planner, NobodyHasAHomeWhenOtherWorkLeavesNoCoreIdle) {
  Machine machine(8);
  machine.set_load(1.5);
  machine.plan();
  ASSERT_FALSE(machine.homes().empty());
  std::ranges::fill(machine.other_work, 1);
  machine.plan();
  EXPECT_TRUE(machine.homes().empty());
}

TEST(Planner, LongerTurnsGetMoreCoresToSpare) {
  for (const auto& [turn, cores] : {std::pair{20e-6, 3}, {60e-6, 4}, {1.0, 6}}) {
    Machine machine(8);
    machine.set_load(2.1, 40, turn);
    machine.plan(2);
    EXPECT_EQ(machine.homes().size(), cores);
  }
}

TEST(Planner, ALargerHostSparesMoreCores) {
  for (const auto& [cores, homes] : {std::pair{8, 6}, {32, 9}, {256, 10}}) {
    Machine machine(cores);
    machine.set_load(4, 160);
    machine.plan(2);
    EXPECT_EQ(machine.homes().size(), homes);
  }
}

TEST(Planner, ASmallProcessCannotResizeTheHearthByItsCountOfTurns) {
  for (const double turn_rate : {0.0, 4e10}) {
    Machine machine(8);
    machine.set_load(1.9);
    machine.dwellers.push_back({0.02, {}, turn_rate});
    machine.plan(10);
    EXPECT_EQ(machine.homes().size(), 3);
  }
}

TEST(Planner, AMeshThatFillsTheMachineKeepsHomesOnAllCoresButOne) {
  Machine machine(8);
  for (const auto& [load, cores] : {std::pair{5.8, 7}, {7.0, 7}, {1.3, 2}}) {
    for (int plan = 0; plan < 30; ++plan) {
      machine.set_load(load);
      machine.plan();
    }
    ASSERT_EQ(machine.homes().size(), cores);
    EXPECT_EQ(machine.planner.is_overfull(), cores > 2);
    for (const auto& [core, own] : machine.homes()) EXPECT_NEAR(own, load / cores, 0.15);
  }
}

TEST(Planner, AMeshThatFillsASmallMachineGetsEveryCoreUntilItsLoadFalls) {
  Machine machine(4);
  for (const auto& [load, cores] : {std::pair{2.2, 3}, {3.5, 4}, {2.2, 3}}) {
    for (int plan = 0; plan < 30; ++plan) {
      machine.set_load(load);
      machine.plan();
    }
    EXPECT_EQ(machine.homes().size(), cores);
    EXPECT_EQ(machine.planner.is_overfull(), cores == 4);
  }
}

TEST(Planner, TheMoreOfAMeshsBytesUseTcpTheRoomierItsHomes) {
  for (const auto& [share, cores] : {std::pair{0.85, 2}, {0.5, 3}, {0.05, 3}}) {
    Machine machine(4);
    machine.set_load(1.1, 40, 50e-6);
    for (Dweller& dweller : machine.dwellers) dweller.ring_share = share;
    machine.plan(10);
    EXPECT_EQ(machine.homes().size(), cores);
  }
}

TEST(Planner, FewOrLargeOrSlowProcessesThatFillTheMachineHaveNoHomes) {
  Machine few(8);
  few.set_load(7, 12);
  Machine large(8);
  large.set_load(3);
  large.dwellers.push_back({4, {}, 1e5});
  Machine slow(8);
  slow.set_load(7, 40, 1e-3);
  for (Machine* machine : {&few, &large, &slow}) {
    machine->plan(10);
    EXPECT_TRUE(machine->homes().empty());
  }
}

TEST(Planner, AThreadedMeshGetsRoomierHomesUnlessItComputes) {
  for (const auto& [load, turn, cores] :
       {std::tuple{0.5, 30e-6, 6}, {4.0, 2e-4, 7}, {7.0, 2e-4, 8}, {1.5, 1e-3, 0}}) {
    Machine machine(8);
    machine.set_load(load, 40, turn);
    for (Dweller& dweller : machine.dwellers) dweller.is_threaded = true;
    machine.plan(2);
    EXPECT_EQ(machine.homes().size(), cores);
    EXPECT_FALSE(machine.planner.is_overfull());
  }
}

TEST(Planner, OneCoreIsNoChoice) {
  Machine machine(1);
  machine.set_load(0.1);
  machine.plan();
  EXPECT_TRUE(machine.homes().empty());
}

TEST(Planner, ProcessesTooLargeToShareGetCoresApart) {
  Machine machine(8);
  machine.dwellers = std::vector<Dweller>(3, {0.48, {}, 1e5});
  machine.plan(10);
  EXPECT_EQ(machine.homes().size(), 3);
}

TEST(Planner, AProcessThatNeedsSeveralCoresGetsThem) {
  Machine machine(8);
  machine.dwellers = {{1.9, {}, 1e5}, {0.1, {}, 1e4}};
  machine.plan();
  EXPECT_EQ(machine.dwellers[0].home.size(), 3);
  EXPECT_EQ(machine.dwellers[1].home.size(), 1);
}

TEST(Planner, MakesWayForWorkThatIsPinnedToAHome) {
  Machine machine(8);
  machine.set_load(0.2);
  machine.plan();
  const uint32_t first = machine.homes().begin()->first;
  machine.other_work[first] = 1;
  machine.plan(4);
  ASSERT_EQ(machine.homes().size(), 1);
  EXPECT_FALSE(machine.homes().contains(first));
}

}  // namespace
}  // namespace nearwire::agent
