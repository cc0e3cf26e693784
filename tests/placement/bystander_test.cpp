#include "agent/placement/bystander.hpp"

#include <gtest/gtest.h>
#include <sched.h>

#include <functional>
#include <vector>

namespace nearwire::agent {
namespace {

using namespace std::chrono_literals;

std::vector<uint32_t> own_cores() {
  cpu_set_t set;
  sched_getaffinity(0, sizeof set, &set);
  std::vector<uint32_t> cores;
  for (uint32_t core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

struct Bystanding : testing::Test {
  void SetUp() override {
    if (all.size() < 2) GTEST_SKIP() << "it takes two cores";
    stand_aside();
  }

  void TearDown() override { bystander.avoid({}); }

  void stand_aside() {
    ASSERT_TRUE(comes_to_run_on({all.back()}, [this] {
      std::this_thread::sleep_for(10ms);
      bystander.avoid(homes);
    }));
  }

  static bool comes_to_run_on(const std::vector<uint32_t>& cores, const std::function<void()>& meanwhile) {
    for (const auto end = std::chrono::steady_clock::now() + 30s; std::chrono::steady_clock::now() < end;) {
      meanwhile();
      if (own_cores() == cores) return true;
    }
    return false;
  }

  const std::vector<uint32_t> all = own_cores();
  const std::vector<uint32_t> homes{all.begin(), all.end() - 1};
  const std::chrono::steady_clock::time_point began_at = std::chrono::steady_clock::now();
  Bystander bystander;
};

TEST_F(Bystanding, EndsWithTheHomes) {
  bystander.avoid({});
  EXPECT_EQ(own_cores(), all);
}

TEST_F(Bystanding, EndsIfEveryCoreIsAHome) {
  bystander.avoid(all);
  EXPECT_EQ(own_cores(), all);
}

TEST_F(Bystanding, TheAgentsWorkOnTheSpareCoreCountsAsIdleTime) {
  std::vector<double> idle;
  ASSERT_TRUE(comes_to_run_on({all.back()}, [&] {
    stand_aside();
    idle = bystander.as_if_idle(std::vector<double>(CPU_SETSIZE));
  }));
  EXPECT_GT(idle[all.back()], 0);
  EXPECT_EQ(idle[homes.front()], 0);
}

TEST_F(Bystanding, EndsByItselfIfThePlansStop) {
  EXPECT_TRUE(comes_to_run_on(all, [] { std::this_thread::sleep_for(10ms); }));
}

TEST_F(Bystanding, DoesNotResumeAtOnceIfTheAgentWasKeptFromRunning) {
  ASSERT_TRUE(comes_to_run_on(all, [] { std::this_thread::sleep_for(10ms); }));
  stand_aside();
  EXPECT_GE(std::chrono::steady_clock::now() - began_at, 5s);
}

}  // namespace
}  // namespace nearwire::agent
