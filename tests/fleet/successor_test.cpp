// An agent that was frozen hears of an address's next owner, and never of the last one's death.
#include <gtest/gtest.h>

#include "simulation.hpp"

namespace nearwire::fleet {
namespace {

constexpr Time kLastHeard = 1000s;
constexpr Time kRestarted = kLastHeard + 3s;

// What becomes of old sockets once a host in its first boot is followed by a VM on the same host in `boot`.
Ruling ruling_after_successor_in(uint64_t boot) {
  const AddressKey key = Simulation::key(1);
  const Endpoint host = Endpoint::parse("192.0.2.1:7946");
  Node frozen({Endpoint::parse("192.0.2.2:7946"), 9}, Secret("any"), {}, 1);
  frozen.learn({key, 1, 7, VmFate::kRunning, 0s, {host, 1}, {}}, kLastHeard);
  frozen.learn({key, 5, 8, VmFate::kRunning, kRestarted, {host, boot}, {}}, kRestarted + 1s);
  return frozen.ruling(key, kRestarted + 1s);
}

TEST(Successor, AfterARebootTheOldConnectionsAreResetAtOnce) {
  EXPECT_GT(ruling_after_successor_in(2).reset_before, kLastHeard);
  EXPECT_LT(ruling_after_successor_in(2).reset_before, kRestarted);
}

TEST(Successor, OtherwiseItMayBeTheSameVmAndTheyAreOnlyChallenged) {
  EXPECT_LT(ruling_after_successor_in(1).reset_before, kLastHeard);
  EXPECT_GT(ruling_after_successor_in(1).challenge_before, kLastHeard);
}

}  // namespace
}  // namespace nearwire::fleet
