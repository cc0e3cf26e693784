// The fleet's files in a released state folder. They belong to one boot, so no live agent can be given them.
#include <gtest/gtest.h>

#include <map>

#include "agent/fleet/store.hpp"

namespace nearwire::fleet {
namespace {

constexpr uint64_t kBoot = 0x0510c389976194af;

TEST(ReleasedFleetFiles, GiveEveryVmsHostAndFate) {
  std::map<Address, AddressRecord> latest;
  for (const AddressRecord& record : Store(RELEASED_STATE, kBoot).load().records) {
    const auto [entry, is_new] = latest.emplace(record.key.address, record);
    if (record.supersedes(entry->second)) entry->second = record;
  }
  ASSERT_EQ(latest.size(), 12U);

  const AddressRecord& own = latest.at(Address::parse("fd00:6e77::1"));
  EXPECT_EQ(own.incarnation, 1799160670105782U);
  EXPECT_EQ(own.host, (HostBoot{Endpoint::parse("10.2.0.1:7946"), kBoot}));
  EXPECT_EQ(own.anchor.pid, 21414);
  EXPECT_EQ(own.fate, VmFate::kRunning);

  const AddressRecord& remote = latest.at(Address::parse("10.1.0.4"));
  EXPECT_EQ(remote.host.endpoint, Endpoint::parse("10.2.0.2:7946"));
  EXPECT_EQ(remote.fate, VmFate::kRunning);

  const AddressRecord& crashed = latest.at(Address::parse("10.1.0.6"));
  EXPECT_EQ(crashed.fate, VmFate::kDead);
  EXPECT_GT(crashed.since, own.since);
  EXPECT_LT(crashed.since, Time(12'773'274));
}

TEST(ReleasedFleetFiles, GiveTheHostThatHadStoppedAnswering) {
  const auto suspects = Store(RELEASED_STATE, kBoot).load().suspects;
  ASSERT_EQ(suspects.size(), 1U);
  EXPECT_EQ(suspects[0].host, Endpoint::parse("10.2.0.2:7946"));
  EXPECT_EQ(suspects[0].asked, Time(12'773'274));
}

}  // namespace
}  // namespace nearwire::fleet
