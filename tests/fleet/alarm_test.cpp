// A host learns of a crash that it does not watch for, although alarms are lost.
#include <gtest/gtest.h>

#include "seed.hpp"
#include "simulation.hpp"

namespace nearwire::fleet {
namespace {

constexpr size_t kVmsPerHost = 3;
constexpr Time kPromise = 2s;

// HostBoot 20 watches neither the host that crashes nor any of its watchers.
Time time_to_notice_with_alarms_lost(uint64_t lost) {
  Simulation fleet(64, kVmsPerHost, test_seed());
  const Time crashed = fleet.now;
  fleet.cut = [&](size_t from, size_t to) {
    const uint64_t alarms = fleet.machines[from].agent->counters().alarms;
    return to == 20 && alarms > 0 && alarms <= lost && fleet.now < crashed + kPromise;
  };
  fleet.crash_host(63);
  fleet.run(10s);
  EXPECT_EQ(fleet.condemnations(), 63 * kVmsPerHost);
  return fleet.slowest(63, crashed);
}

TEST(Alarms, AHostThatMissesFourKeepsThePromise) {
  EXPECT_LE(time_to_notice_with_alarms_lost(4), kPromise);
}

TEST(Alarms, AHostThatMissesAllLearnsFromARoster) {
  EXPECT_LE(time_to_notice_with_alarms_lost(UINT64_MAX), 8s);
}

}  // namespace
}  // namespace nearwire::fleet
