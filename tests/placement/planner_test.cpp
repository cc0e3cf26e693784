#include "agent/placement/planner.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

namespace nearwire::agent {
namespace {

constexpr int kUntilSettled = 60;  // plans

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

TEST(Planner, ALightLoadSharesOneCoreUnlessItHasManyProcesses) {
  for (const auto& [processes, cores] : {std::pair{4, 1}, {40, 2}}) {
    Machine machine(8);
    machine.set_load(0.2, processes);
    machine.plan();
    EXPECT_EQ(machine.homes().size(), cores);
    for (const Dweller& dweller : machine.dwellers) EXPECT_EQ(dweller.home.size(), 1);
  }
}

TEST(Planner, ProcessesShareOneHomeWhereSingleCoresWouldBeTooFew) {
  Machine machine(8);
  for (const auto& [load, cores, each] : {std::tuple{3.9, 7, 7}, {7.5, 8, 1}, {1.7, 6, 1}}) {
    machine.set_load(load, 40, 65e-6);
    machine.plan(kUntilSettled);
    EXPECT_EQ(machine.homes().size(), cores);
    for (const Dweller& dweller : machine.dwellers) ASSERT_EQ(dweller.home.size(), each);
  }
}

TEST(Planner, ACrowdSharesItsWholeHearthUntilTheHostIsFull) {
  Machine machine(8);
  for (const auto& [load, cores, each] : {std::tuple{3.7, 7, 7}, {7.5, 8, 1}, {1.4, 7, 7}}) {
    machine.set_load(load, 440, 45e-6);
    machine.plan(kUntilSettled);
    EXPECT_EQ(machine.homes().size(), cores);
    for (const Dweller& dweller : machine.dwellers) ASSERT_EQ(dweller.home.size(), each);
  }
}

// Bursts would otherwise queue there, beside idle cores.
TEST(Planner, HomesAreHalfIdleOrLeaveOutOneCoreAtMost) {
  for (const uint32_t cores : {4, 8, 32}) {
    for (const int processes : {14, 40, 440}) {
      Machine machine(cores);
      for (const double load : {0.4, 1.2, 1.8, 2.7, 3.4, 2.2}) {
        machine.set_load(load, processes, 20e-6);
        machine.plan(kUntilSettled);
        const size_t width = machine.homes().size();
        EXPECT_TRUE(width == 0 || width >= cores - 1 || load / 1.1 <= 0.5 * width) << load << " on " << cores;
      }
    }
  }
}

TEST(Planner, AMeshTakesTheLastCoreOfASmallHostAndLongTurnsGetNoHome) {
  for (const auto& [turn, cores] : {std::pair{60e-6, 4}, {500e-6, 0}}) {
    Machine machine(4);
    machine.set_load(2.1, 40, turn);
    machine.plan(kUntilSettled);
    EXPECT_EQ(machine.homes().size(), cores);
    EXPECT_FALSE(machine.planner.is_overfull());
  }
}

// A hearth stands until the load and the turns are a tenth beyond it.
TEST(Planner, NoTurnWaitsLongerThanTheRuleAllowsUnlessTheHostIsFull) {
  for (const uint32_t cores : {4, 8, 32}) {
    for (const double turn : {20e-6, 60e-6, 300e-6}) {
      Machine machine(cores);
      for (int step = 30; step > 0; --step) {
        const double load = cores / std::pow(1.15, step);
        machine.set_load(load, static_cast<int>(5 * cores), turn);
        machine.plan(3);
        if (machine.homes().empty() || machine.planner.is_overfull()) continue;
        const double busy = load / 1.1 / machine.homes().size();
        if (busy < 0.25) continue;  // nobody moves to a new core for so small a gap
        const double wait = turn / 1.1 * std::pow(busy, machine.dwellers[0].home.size()) / (1 - busy);
        EXPECT_TRUE(machine.homes().size() < cores || machine.planner.is_shared());
        EXPECT_TRUE(busy < 1 && wait < 30.1e-6)
            << cores << " cores, " << load << ", " << turn << ": " << wait;
      }
    }
  }
}

TEST(Planner, ALightMeshSharesItsCoresUntilItsTurnsAreShort) {
  Machine machine(8);
  for (const auto& [load, turn, cores, each] : {std::tuple{0.8, 55e-6, 7, 7}, {0.4, 27e-6, 2, 1}}) {
    machine.set_load(load, 40, turn);
    machine.plan(kUntilSettled);
    EXPECT_EQ(machine.homes().size(), cores);
    for (const Dweller& dweller : machine.dwellers) ASSERT_EQ(dweller.home.size(), each);
  }
}

TEST(Planner, GrowsAtOnceAndEvenly) {
  Machine machine(8);
  machine.set_load(0.2);
  machine.plan();
  machine.set_load(2.1);
  machine.plan();
  ASSERT_EQ(machine.homes().size(), 5);
  for (const auto& [core, load] : machine.homes()) EXPECT_NEAR(load, 2.1 / 5, 0.2);
}

TEST(Planner, ALoadThatWaversAboutALimitChangesTheHearthOnce) {
  Machine machine(8);
  size_t cores = 0;
  int changes = 0;
  for (int plan = 0; plan < 200; ++plan) {
    const double saving = std::pow((cores > 0 ? cores : 8) / 2.0, 0.25);
    machine.set_load(saving * (plan % 4 == 3 ? 0.94 : 0.85), 40, saving * 30e-6);
    machine.plan();
    changes += std::exchange(cores, machine.homes().size()) != machine.homes().size() && plan > 0 ? 1 : 0;
  }
  EXPECT_LE(changes, 1);
}

TEST(Planner, ShrinksWhenTheCheaperWorkWouldFit) {
  Machine machine(8);
  machine.set_load(1.25);
  machine.plan(kUntilSettled);
  ASSERT_EQ(machine.homes().size(), 3);
  machine.set_load(0.95);
  machine.plan(kUntilSettled);
  EXPECT_EQ(machine.homes().size(), 2);
}

TEST(Planner, ShrinksOnlyAfterTheLoadHasStayedLow) {
  Machine machine(8);
  machine.set_load(1.9);
  machine.plan(2);
  machine.set_load(0.2);
  machine.plan();
  EXPECT_EQ(machine.homes().size(), 4);
  machine.plan(kUntilSettled);
  EXPECT_EQ(machine.homes().size(), 2);
}

TEST(Planner, ALoadThatPausesFindsItsCoresAgain) {
  Machine machine(8);
  for (const double load : {2.1, 2.1, 1.04, 0.52, 0.26, 0.13, 0.06}) {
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
  machine.plan(kUntilSettled);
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
  for (const auto& [turn, cores] : {std::pair{20e-6, 3}, {55e-6, 4}, {90e-6, 7}}) {
    Machine machine(8);
    machine.set_load(1.5, 40, turn);
    machine.plan(kUntilSettled);
    EXPECT_EQ(machine.homes().size(), cores);
  }
}

TEST(Planner, ASmallProcessCannotResizeTheHearthByItsCountOfTurns) {
  for (const double turn_rate : {0.0, 4e10}) {
    Machine machine(8);
    machine.set_load(1.15);
    machine.dwellers.push_back({0.02, {}, turn_rate});
    machine.plan(10);
    EXPECT_EQ(machine.homes().size(), 3);
  }
}

TEST(Planner, AMeshThatFillsTheMachineGetsEveryCoreUntilItsLoadFalls) {
  for (const uint32_t all : {4, 8, 32}) {
    Machine machine(all);
    for (const auto& [load, cores] : {std::pair{0.75 * all, all}, {0.9 * all, all}, {0.8, 2}}) {
      machine.set_load(load, static_cast<int>(5 * all));
      machine.plan(kUntilSettled);
      ASSERT_EQ(machine.homes().size(), cores);
      EXPECT_EQ(machine.planner.is_overfull(), cores == all);
      for (const auto& [core, own] : machine.homes()) EXPECT_NEAR(own, load / cores, 0.15);
    }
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
       {std::tuple{0.5, 30e-6, 7}, {4.0, 2e-4, 7}, {7.0, 2e-4, 8}, {1.5, 1e-3, 0}}) {
    Machine machine(8);
    machine.set_load(load, 40, turn);
    for (Dweller& dweller : machine.dwellers) dweller.is_threaded = true;
    machine.plan(2);
    EXPECT_EQ(machine.homes().size(), cores);
    EXPECT_FALSE(machine.planner.is_overfull());
  }
}

TEST(Planner, ThreadsKeepSingleCoresAmongLoopsThatShareUntilTheyHaveLittleWork) {
  Machine machine(8);
  machine.set_load(3.6, 40, 170e-6);
  for (const auto& [threaded, each] : {std::pair{24, 1}, {16, 1}, {24, 1}, {16, 1}, {8, 7}}) {
    for (int index = 0; index < 40; ++index) machine.dwellers[index].is_threaded = index < threaded;
    machine.plan();
    for (int index = 0; index < 40; ++index)
      EXPECT_EQ(machine.dwellers[index].home.size(), index < threaded ? each : 7);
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

TEST(Planner, TwoLoopsThatEachFillACoreHaveNoHomes) {
  Machine machine(8);
  machine.dwellers = {{1, {}, 1e5}, {0.95, {}, 1e5}};
  machine.plan(10);
  EXPECT_TRUE(machine.homes().empty());
}

TEST(Planner, AProcessThatNeedsSeveralCoresGetsThem) {
  Machine machine(8);
  machine.dwellers = {{1.9, {}, 1e5, true}, {0.1, {}, 1e4}};
  machine.plan();
  EXPECT_EQ(machine.dwellers[0].home.size(), 3);
  EXPECT_EQ(machine.dwellers[1].home.size(), 1);
}

TEST(Planner, MakesWayForWorkThatIsPinnedToAHome) {
  Machine machine(8);
  machine.set_load(0.2, 4);
  machine.plan();
  const uint32_t first = machine.homes().begin()->first;
  machine.other_work[first] = 1;
  machine.plan(4);
  ASSERT_EQ(machine.homes().size(), 1);
  EXPECT_FALSE(machine.homes().contains(first));
}

}  // namespace
}  // namespace nearwire::agent
