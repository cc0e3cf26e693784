// A partner's agent is killed shortly before its verdict on a dead host.
#include <gtest/gtest.h>

#include "simulation.hpp"

namespace nearwire::fleet {
namespace {

// The third host's alarms must not make a bystander of the new agent, whose verdict would then need a review.
TEST(RestartedJudge, ResetsAsSoonAsItHasItsVerdict) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Simulation fleet(3, 1, seed, {.note_condemned = false});
    const size_t socket = fleet.connect(2, 0);
    fleet.run(1s + static_cast<int>(seed) * 20ms);
    const Time crashed = fleet.now;
    fleet.crash_host(0);
    fleet.run(1050ms);
    fleet.kill_agent(2);
    fleet.run(100ms);
    const size_t partner = fleet.run_of(2);
    fleet.runs[partner].stalled = true;  // it has yet to be restored
    fleet.restart_agent(2, true);
    fleet.run(350ms);
    fleet.end_stall(partner);
    fleet.run(2s);
    EXPECT_LE((fleet.sockets[socket].ended - crashed).count(), 1700) << seed;
  }
}

}  // namespace
}  // namespace nearwire::fleet
