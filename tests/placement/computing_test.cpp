// The agent releases a process that computes at home or in a seat, whatever else it knows of it.
#include <gtest/gtest.h>

#include "agent/placement/homes.hpp"

namespace nearwire::agent {
namespace {

// This process, with a mailbox in which it never reviews its home.
struct Silent {
  Silent() {
    shared.allowed = wire::Cores::only(0);
    homes.set_enabled(true);
  }
  void add() {
    homes.add(shared, getpid(), [this](const auto& /*job*/) { ++releases; });
  }

  // It uses a twentieth of a core, as if many others computed there too. Returns how many plans it took.
  uint32_t compute_until_released(uint32_t most_plans) {
    const uint32_t first = shared.plan.load();
    for (uint32_t seen = first; releases == 0 && seen - first < most_plans; loop.run_one()) {
      if (std::exchange(seen, shared.plan.load()) == shared.plan.load()) continue;
      for (const std::clock_t end = std::clock() + CLOCKS_PER_SEC / 200; std::clock() < end;) continue;
    }
    return shared.plan.load() - first;
  }

  asio::io_context loop;
  wire::Home shared{};
  Homes homes{loop};
  int releases = 0;
};

TEST(Computing, EndsAHomeThatManyShare) {
  Silent process;
  process.shared.cores = process.shared.taken = process.shared.allowed;
  process.add();
  EXPECT_LE(process.compute_until_released(20), 3);
}

TEST(Computing, EndsTheSeatOfAProcessThatHasMissedEveryPlan) {
  Silent process;
  process.add();
  process.loop.run_one();
  process.shared.seats = process.shared.allowed;
  EXPECT_LE(process.compute_until_released(20), 5);
}

}  // namespace
}  // namespace nearwire::agent
