// Which homes outlast an agent that stops.
#include <gtest/gtest.h>

#include "agent/placement/homes.hpp"

namespace nearwire::agent {
namespace {

void add_own_process(Homes& homes, wire::Home& shared) {
  homes.set_enabled(true);
  homes.add(shared, getpid(), [](const auto& /*job*/) {});
}

void leave_at_home(wire::Home& shared) {
  shared.cores = shared.allowed = shared.taken = wire::Cores::only(0);
  shared.plan.store(1);
}

// For a process on a loaded host that an earlier agent left at home, and that sees so many more plans.
bool keeps_home(int plans_to_see) {
  asio::io_context loop;
  wire::Home shared{};
  // Each has this process's load, so a thousandth of a core is enough.
  std::vector<wire::Home> neighbours(256);
  Homes homes(loop);
  for (wire::Home& neighbour : neighbours) {
    leave_at_home(neighbour);
    add_own_process(homes, neighbour);
  }
  while (loop.poll_one() == 0) continue;  // until the first plan

  leave_at_home(shared);
  add_own_process(homes, shared);
  const std::jthread guest([&](const std::stop_token& stop) {
    for (; plans_to_see > 0 && !stop.stop_requested(); usleep(1000)) {
      const uint32_t plan = shared.plan.load();
      if (shared.plan_seen.exchange(plan) != plan) --plans_to_see;
    }
  });
  homes.remove_all_but_busy();
  EXPECT_EQ(shared.plan.load() == 0, shared.cores.empty());
  return !shared.cores.empty();
}

// A thread that is kept from its core just then does not count as busy.
TEST(AgentsStop, LeavesABusyProcessAtHome) {
  int tries = 1000;
  while (!keeps_home(100)) ASSERT_GT(--tries, 0);
}

TEST(AgentsStop, ReleasesAProcessThatIsIdleOrTakesALastTurn) {
  EXPECT_FALSE(keeps_home(0));
  EXPECT_FALSE(keeps_home(2));
}

TEST(AgentsStop, ReleasesALightlyLoadedHostsProcessUntilTheNextAgentAddsIt) {
  asio::io_context loop;
  wire::Home shared{};
  leave_at_home(shared);
  Homes first(loop);
  add_own_process(first, shared);
  first.remove_all_but_busy();
  EXPECT_EQ(shared.plan.load(), 0);
  EXPECT_TRUE(shared.taken.empty());

  Homes next(loop);
  add_own_process(next, shared);
  EXPECT_NE(shared.plan.load(), 0);
  EXPECT_EQ(shared.cores, wire::Cores::only(0));
}

}  // namespace
}  // namespace nearwire::agent
