// Two running agents have one address and key, so each takes the other's VMs for its own from before a
// reboot.
#include <gtest/gtest.h>

#include "simulation.hpp"

namespace nearwire::fleet {
namespace {

class Twins : public testing::Test {
 protected:
  Twins() { owner.claim(vm, 1000, now); }

  Record record_at(const Directory& directory) const { return *directory.find(key); }

  const Time now = 1000s;
  const Key key = Simulation::key(1);
  const Resident vm{{key}, 7, {}};
  const Endpoint address = Endpoint::parse("192.0.2.1:7946");
  Directory owner{{address, 1}};
  Directory twin{{address, 2}};
};

TEST_F(Twins, TheOwnerHasTheLastWord) {
  twin.merge(record_at(owner), now);
  ASSERT_EQ(record_at(twin).fate, Fate::kDead);
  owner.merge(record_at(twin), now);
  EXPECT_EQ(record_at(owner).fate, Fate::kRunning);
  twin.merge(record_at(owner), now);
  EXPECT_EQ(record_at(twin).fate, Fate::kRunning);
}

TEST_F(Twins, ARestartedOwnerKeepsItsVm) {
  twin.merge(record_at(owner), now);
  Directory restarted({address, 1});
  restarted.merge(record_at(twin), now);
  EXPECT_FALSE(restarted.is_dead(vm));
  restarted.claim(vm, 0, now);
  EXPECT_EQ(record_at(restarted).fate, Fate::kRunning);
}

TEST_F(Twins, ADeathThatTheOwnerSawStands) {
  owner.end(vm, Fate::kDead, now);
  twin.merge(record_at(owner), now);
  Directory restarted({address, 1});
  restarted.merge(record_at(twin), now);
  EXPECT_TRUE(restarted.is_dead(vm));
}

TEST_F(Twins, OtherHostsAskTheVmBeforeTheyBelieveIt) {
  Directory other({Endpoint::parse("192.0.2.2:7946"), 3});
  other.merge(record_at(owner), now);
  twin.merge(record_at(owner), now);
  other.merge(record_at(twin), now);
  for (const Time later : {Directory::kSettling, Time(5s)}) {
    EXPECT_TRUE(other.ruling(key, now + later).presumed);
    EXPECT_LE(other.ruling(key, now + later).reset_before, now);
  }
}

TEST_F(Twins, TheFirstReportOfARebootStandsForAllItsVms) {
  const Key second = Simulation::key(2);
  owner.claim({{second}, 8, {}}, 1000, now);
  Directory other({Endpoint::parse("192.0.2.2:7946"), 3});
  other.merge(record_at(owner), now);
  other.merge(*owner.find(second), now);
  twin.merge(record_at(owner), now + 1s);
  other.merge(record_at(twin), now + 1s);
  EXPECT_TRUE(other.take_changes().suspect.contains(second));
  const Ruling ruling = other.ruling(second, now + 1s + Directory::kSettling);
  EXPECT_TRUE(ruling.presumed && !ruling.pending);
  EXPECT_GT(ruling.reset_before, now);
  EXPECT_LT(other.ruling(second, now + 3s).reset_before, Time{}) << "no report of its own has come";
}

// As when an agent's container starts again, with a new network namespace.
TEST_F(Twins, AnAgentKeepsTheVmsThatItHasFromAnotherBoot) {
  twin.claim(vm, 0, now);
  twin.merge(record_at(owner), now);
  EXPECT_EQ(record_at(twin).fate, Fate::kRunning);
  EXPECT_TRUE(record_at(twin).supersedes(record_at(owner)));
}

}  // namespace
}  // namespace nearwire::fleet
