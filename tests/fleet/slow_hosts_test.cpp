// A large fleet in which a tenth of the hosts have slow links. What a host receives stays bounded, and no
// unrelated host holds up an error.
#include <gtest/gtest.h>

#include "seed.hpp"
#include "simulation.hpp"

namespace nearwire::fleet {
namespace {

constexpr size_t kPeers = 4;           // that each host's VM dials
constexpr int64_t kSlowKbits = 500;    // six times what an idle host receives
constexpr size_t kMostPackets = 2500;  // that any host is offered in a second
constexpr size_t kCalmPackets = 250;   // an idle host gets 100, and alarms about late hosts add 30
// When all hosts meet at once, the slow links' queues fill, and empty by half a second in each.
constexpr Time kDraining = 25s;

// Its hosts follow addresses. FLEET_HOSTS gives another size, and has the figures printed.
class SlowHosts : public testing::Test {
 protected:
  SlowHosts() {
    std::mt19937_64 random(test_seed());
    for (size_t made = 0; made < kPeers * hosts; ++made)
      fleet.connect(made % hosts, (made + 1 + random() % (hosts - 1)) % hosts);
    fleet.run(kErrorDue);
    for (size_t host = 5; host < hosts; host += 10) fleet.machines[host].kbits_in = kSlowKbits;
  }

  // The most that any host is offered in one second of it.
  size_t run(Time span) {
    size_t most = 0;
    for (Time left = span; left > 0ms; left -= 1s) {
      for (auto& machine : fleet.machines) machine.offered = 0;
      fleet.run(std::min<Time>(left, 1s));
      for (const auto& machine : fleet.machines) most = std::max(most, machine.offered);
    }
    if (size != nullptr)
      std::cout << span.count() << " ms: at most " << most << " packets a second, " << wrong_sockets()
                << " wrong sockets" << std::endl;
    return most;
  }
  void cut_into_halves(bool is_cut) {
    for (size_t host = 0; host < hosts / 2; ++host) fleet.machines[host].side = is_cut ? 1 : 0;
  }
  // Those that are closed though their peers live, or open though their peers are dead or cut off.
  size_t wrong_sockets(bool of_slow_hosts_too = true) {
    size_t wrong = 0;
    for (size_t socket = 0; socket < fleet.sockets.size(); ++socket) {
      const Simulation::Run& own = fleet.runs[fleet.sockets[socket].run];
      const Simulation::Run& far = fleet.runs[fleet.sockets[socket ^ 1].run];
      if (!of_slow_hosts_too && fleet.machines[own.host].kbits_in != 0) continue;
      if (own.alive() && fleet.sockets[socket].open() != (far.alive() && fleet.is_open(own.host, far.host)))
        ++wrong;
    }
    return wrong;
  }
  size_t verdicts() {
    size_t sum = 0;
    for (const auto& machine : fleet.machines) sum += machine.agent ? machine.agent->counters().verdicts : 0;
    return sum;
  }
  // A host that is behind its own queue learns of a crash that much later.
  void expect_errors_for(size_t first, size_t count, bool of_slow_hosts_too = true) {
    for (size_t host = first; host < first + count; ++host) fleet.crash_host(host);
    EXPECT_LE(run(kErrorDue), kMostPackets);
    EXPECT_EQ(wrong_sockets(of_slow_hosts_too), 0);
  }
  void expect_calm_after(Time span) {
    EXPECT_LE(run(span), kMostPackets);
    EXPECT_LE(run(1s), kCalmPackets);
  }

  const char* const size = std::getenv("FLEET_HOSTS");
  const size_t hosts = size == nullptr ? 130 : std::strtoul(size, nullptr, 10);
  Simulation fleet{hosts, 1, test_seed(), {.note_condemned = false, .directory_hosts = Homes::kCount}};
};

TEST_F(SlowHosts, CrashesOfHostsAndOfARackGiveTheirErrors) {
  for (const size_t host : {17, 25}) expect_errors_for(host, 1);
  expect_errors_for(40, hosts / 32);
  expect_calm_after(4s);
}

TEST_F(SlowHosts, AShortCutCostsNoVerdict) {
  cut_into_halves(true);
  fleet.run(600ms);
  cut_into_halves(false);
  expect_calm_after(9s);
  EXPECT_EQ(verdicts(), 0);
  expect_errors_for(17, 1);
}

TEST_F(SlowHosts, ThoseThatStayLateAreLeftToTheirObserversAndHoldUpNoError) {
  for (Time depth{}; depth < 3s; depth += kTick) {
    for (size_t host = 5; host < hosts; host += 10) fleet.machines[host].queue_in = depth;
    fleet.run(kTick);
  }
  run(6s);
  EXPECT_LE(run(1s), 3 * kCalmPackets);
  EXPECT_EQ(verdicts(), 0);
  expect_errors_for(17, 1, false);
  run(kLongestQueue);
  EXPECT_EQ(wrong_sockets(), 0);
}

TEST_F(SlowHosts, ALongCutResetsOnlyWhatCrossesIt) {
  cut_into_halves(true);
  EXPECT_LE(run(kErrorDue), kMostPackets);
  EXPECT_EQ(wrong_sockets(false), 0);
  expect_calm_after(2 * kLongestQueue);  // the slow hosts may judge only after half of that
  EXPECT_EQ(wrong_sockets(), 0);
  cut_into_halves(false);
  expect_calm_after(kDraining);
  for (const auto& machine : fleet.machines) ASSERT_EQ(machine.agent->reachable_hosts(), hosts - 1);
}

// Each host has to greet every other, which is not bounded, and fills the slow links for a while.
TEST_F(SlowHosts, ARestartOfAllCostsNoConnection) {
  for (size_t host = 0; host < hosts; ++host) fleet.restart_agent(host, true);
  run(kDraining);
  EXPECT_LE(run(1s), kCalmPackets);
  expect_errors_for(17, 1);
}

}  // namespace
}  // namespace nearwire::fleet
