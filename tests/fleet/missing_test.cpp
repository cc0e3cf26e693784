// A VM whose process ends between two hosts. Its old host buries it only after half a second.
#include <gtest/gtest.h>

#include "simulation.hpp"

namespace nearwire::fleet {
namespace {

constexpr size_t kHosts = 6;
constexpr size_t kOldHost = 1;
constexpr size_t kVm = 1;
constexpr uint64_t kSeed = 1;
// As after a host's crash, with the simulation's delay of a sweep.
constexpr Time kLatest = kPatience + 150ms;

bool is_elsewhere(const Simulation::Machine& machine) {
  return machine.host.endpoint.port != kOldHost + 1;
}

std::vector<AddressRecord> records_in(const Node::Datagram& datagram) {
  const std::string_view bytes = datagram.bytes;
  return decode(bytes.substr(0, bytes.size() - sizeof(Secret::Tag)), 0ms).value().records;
}

TEST(MissingVm, IsCondemnedInTimeWhoeverIsCutOffBeforeItsBurial) {
  for (const size_t cut_off : {kOldHost, size_t{2}}) {
    for (Time later = 10ms; later < 500ms; later += 40ms) {
      Simulation fleet(kHosts, 2, kSeed);
      const Time crashed = fleet.now;
      fleet.lose_in_transit(kVm, kOldHost);
      fleet.run(later);
      fleet.machines[cut_off].side = 1;
      fleet.run(5s);
      EXPECT_LE(fleet.slowest(kVm, crashed), kLatest) << cut_off << ' ' << later.count();
    }
  }
}

TEST(MissingVm, ARestartOfEveryAgentDoesNotBeginTheCountAgain) {
  Simulation fleet(kHosts, 2, kSeed);
  const Time crashed = fleet.now;
  fleet.lose_in_transit(kVm, kOldHost);
  fleet.run(450ms);
  for (size_t host = 0; host < kHosts; ++host) fleet.restart_agent(host, true);
  fleet.run(5s);
  EXPECT_LE(fleet.slowest(kVm, crashed), kLatest);
}

TEST(MissingVm, ALostReportIsRepeated) {
  Simulation fleet(kHosts, 2, kSeed);
  const Time crashed = fleet.now;
  fleet.loss = 1;
  fleet.lose_in_transit(kVm, kOldHost);
  fleet.loss = 0;
  fleet.run(kHeartbeat + 10ms);
  fleet.machines[kOldHost].agent.reset();
  fleet.run(5s);
  EXPECT_LE(fleet.slowest(kVm, crashed, is_elsewhere), kLatest + kHeartbeat);
  EXPECT_EQ(fleet.condemnations(), kHosts - 1);
}

TEST(MissingVm, OneThatIsAnnouncedInAShortCutKeepsItsConnections) {
  Simulation fleet(kHosts, 2, kSeed);
  fleet.lose_in_transit(kVm, kOldHost);
  fleet.run(10ms);
  fleet.machines[2].side = 1;
  fleet.run(400ms);
  fleet.migrate(kVm, kOldHost, 3);
  fleet.run(590ms);
  fleet.machines[2].side = 0;
  fleet.run(5s);
  EXPECT_EQ(fleet.condemnations(), 0);
  fleet.tap = [](const Node::Datagram& datagram, const Endpoint&) {
    EXPECT_TRUE(records_in(datagram).empty());
  };
  fleet.run(1s);
}

TEST(MissingVm, AReportThatComesAfterTheArrivalCountsForNothing) {
  Simulation fleet(kHosts, 2, kSeed);
  fleet.cut = [](size_t, size_t to) { return to == kOldHost; };
  size_t reports = 0;
  fleet.tap = [&](const Node::Datagram& datagram, const Endpoint&) {
    reports += std::ranges::count(records_in(datagram), Stage::kMissing, &AddressRecord::stage);
  };
  fleet.migrate(kVm, kOldHost, 3);
  fleet.run(10ms);
  Node& old_host = *fleet.machines[kOldHost].agent;
  old_host.process_ended(*old_host.directory().find(Simulation::key(kVm)), fleet.now);
  fleet.run(150ms);
  for (auto& machine : fleet.machines)
    EXPECT_NE(machine.agent->directory().dossier(Simulation::key(kVm))->is_adrift(), is_elsewhere(machine));
  EXPECT_GE(reports, kHosts - 1);
  fleet.cut = [](size_t from, size_t to) { return from == 3 && to == kOldHost; };
  fleet.run(5s);
  EXPECT_EQ(fleet.condemnations(), 0);
}

}  // namespace
}  // namespace nearwire::fleet
