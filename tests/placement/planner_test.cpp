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
  void set_load(double total, int processes = 40) {
    dwellers.resize(processes);
    for (int index = 0; index < processes; ++index)
      dwellers[index].load = total * (1 + index % 4) / 2.5 / processes;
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

TEST(Planner, GrowsAtOnceAndEvenly) {
  Machine machine(8);
  machine.set_load(0.2);
  machine.plan();
  machine.set_load(2.9);
  machine.plan(2);
  ASSERT_EQ(machine.homes().size(), 4);
  for (const auto& [core, load] : machine.homes()) EXPECT_NEAR(load, 2.9 / 4, 0.15);
}

TEST(Planner, ShrinksOnlyAfterTheLoadHasStayedLow) {
  Machine machine(8);
  machine.set_load(2.9);
  machine.plan(2);
  machine.set_load(0.2);
  machine.plan();
  EXPECT_EQ(machine.homes().size(), 4);
  machine.plan(10);
  EXPECT_EQ(machine.homes().size(), 1);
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

TEST(Planner, NobodyHasAHomeWhenNoCoreWouldBeIdle) {
  for (const auto& [ours, others] : {std::pair{7.0, 0.0}, std::pair{1.5, 1.0}}) {
    Machine machine(8);
    machine.set_load(1.5);
    machine.plan();
    ASSERT_FALSE(machine.homes().empty());
    machine.set_load(ours);
    std::ranges::fill(machine.other_work, others);
    machine.plan();
    EXPECT_TRUE(machine.homes().empty());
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
  machine.dwellers = {{0.48, {}}, {0.48, {}}, {0.48, {}}};
  machine.plan(10);
  EXPECT_EQ(machine.homes().size(), 3);
}

TEST(Planner, AProcessThatNeedsSeveralCoresGetsThem) {
  Machine machine(8);
  machine.dwellers = {{1.9, {}}, {0.1, {}}};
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
