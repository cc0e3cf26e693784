// Two running agents have one address and key, so each takes the other's VMs for its own from before a
// reboot.
#include <gtest/gtest.h>

#include "simulation.hpp"

namespace nearwire::fleet {
namespace {

class Twins : public testing::Test {
 protected:
  Twins() { owner.claim(vm, Arrival::kNew, now); }

  AddressRecord record_at(const Directory& directory) const { return *directory.find(key); }

  const Time now = 1000s;
  const AddressKey key = Simulation::key(1);
  const Resident vm{{key}, 7, {}};
  const Endpoint address = Endpoint::parse("192.0.2.1:7946");
  Directory owner{{address, 1}};
  Directory twin{{address, 2}};
  Node other{{Endpoint::parse("192.0.2.2:7946"), 3}, Secret("any"), {}, 1};
};

TEST_F(Twins, TheOwnerHasTheLastWord) {
  twin.merge(record_at(owner), now);
  ASSERT_EQ(record_at(twin).fate, VmFate::kDead);
  owner.merge(record_at(twin), now);
  EXPECT_EQ(record_at(owner).fate, VmFate::kRunning);
  twin.merge(record_at(owner), now);
  EXPECT_EQ(record_at(twin).fate, VmFate::kRunning);
}

TEST_F(Twins, ARestartedOwnerKeepsItsVm) {
  twin.merge(record_at(owner), now);
  Directory restarted({address, 1});
  restarted.merge(record_at(twin), now);
  EXPECT_FALSE(restarted.is_dead(vm));
  restarted.claim(vm, Arrival::kRestored, now);
  EXPECT_EQ(record_at(restarted).fate, VmFate::kRunning);
}

TEST_F(Twins, ADeathThatTheOwnerSawStands) {
  owner.end(vm, VmFate::kDead, now);
  twin.merge(record_at(owner), now);
  Directory restarted({address, 1});
  restarted.merge(record_at(twin), now);
  EXPECT_TRUE(restarted.is_dead(vm));
}

TEST_F(Twins, OtherHostsAskTheVmBeforeTheyBelieveIt) {
  other.learn(record_at(owner), now);
  twin.merge(record_at(owner), now);
  other.learn(record_at(twin), now);
  for (const Time later : {Time(300ms), Time(5s)}) {
    EXPECT_EQ(other.ruling(key, now + later).reset_before, kNever);
    EXPECT_EQ(other.ruling(key, now + later).presumption, Presumption::kLost);
    other.sighted(key, now + later);
    EXPECT_EQ(other.ruling(key, now + later).presumption, Presumption::kInDoubt);
  }
}

TEST_F(Twins, TheFirstReportOfARebootStandsForAllItsVms) {
  const AddressKey second = Simulation::key(2);
  owner.claim({{second}, 8, {}}, Arrival::kNew, now);
  other.learn(record_at(owner), now);
  other.learn(*owner.find(second), now);
  twin.merge(record_at(owner), now + 1s);
  other.learn(record_at(twin), now + 1s);
  EXPECT_TRUE(other.take_effects(now + 1s).changes.suspect.contains(second));
  const Ruling ruling = other.ruling(second, now + 1200ms);
  EXPECT_EQ(ruling.presumption, Presumption::kLost);
  EXPECT_GT(other.ruling(second, now + kPatience).doubted_from, now) << "its last words still count";
  other.learn({second, 9, 8, VmFate::kRunning, now, {address, 1}, {}}, now + 2s);
  EXPECT_EQ(other.ruling(second, now + 3s).presumption, Presumption::kNone) << "its own host has defended it";
}

// As when an agent's container starts again, with a new network namespace.
TEST_F(Twins, AnAgentKeepsTheVmsThatItHasFromAnotherBoot) {
  twin.claim(vm, Arrival::kRestored, now);
  twin.merge(record_at(owner), now);
  EXPECT_EQ(record_at(twin).fate, VmFate::kRunning);
  EXPECT_TRUE(record_at(twin).supersedes(record_at(owner)));
}

}  // namespace
}  // namespace nearwire::fleet
