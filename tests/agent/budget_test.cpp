#include <cstring>
#include <deque>
#include <thread>

#include "agent/channels/budget.hpp"
#include "two_guests.hpp"

namespace nearwire::test {
namespace {

using channel::kBlockBytes;

constexpr int64_t kBudgetBytes = 8 << 20;
constexpr std::chrono::seconds kLongerThanPromised{40};

class Budget : public TwoGuests {
 protected:
  explicit Budget(const std::string& budget = "8MiB", int vms = 3) : TwoGuests(budget, vms) {}
  void SetUp() override { ASSERT_TRUE(pair(client, server, connection)); }

  // Returns the channel's blocks afterwards.
  static uint32_t grow(ScriptedGuest& guest, const ScriptedGuest::Seat& seat) {
    channel::Header& header = seat.channel->header;
    header.starved.store(1);
    guest.send(wire::Grow{.channel = seat.attach.channel});
    EXPECT_TRUE(eventually([&] { return header.starved.load() == 0; }));
    return header.block_limit.load();
  }

  [[nodiscard]] int64_t granted() const { return host.agent.status().at("granted_bytes"); }
};

TEST_F(Budget, GrowthGoesOnUntilTwoVmsHaveAThird) {
  EXPECT_EQ(client_seat().channel->header.block_limit.load(), 2);
  for (const uint32_t blocks : {4, 8, 16, 32}) EXPECT_EQ(grow(client, client_seat()), blocks);
  uint32_t most = 32;
  for (uint32_t before = 0; most > before;) before = std::exchange(most, grow(client, client_seat()));
  EXPECT_GT(most, 64);
  EXPECT_LE(granted(), kBudgetBytes / 3);
  ScriptedGuest third(host, 2);
  const Connection other = host.connect(0, 2);
  ASSERT_TRUE(pair(client, third, other));
  EXPECT_EQ(grow(client, client.seats.at(other.client.get())), 4);
}

TEST_F(Budget, BusyChannelsLeaveRoomForNewOnes) {
  ScriptedGuest third(host, 2);
  const Connection second = host.connect(0, 2);
  const Connection last = host.connect(1, 2);
  ASSERT_TRUE(pair(client, third, second) && pair(server, third, last));
  // A request that comes while the last one is being met is dropped, so this goes by the result.
  for (int round = 0; round < 100 || (granted() <= kBudgetBytes / 3 && round < 10'000); ++round) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    for (ScriptedGuest* guest : {&client, &server, &third}) {
      for (const auto& [token, seat] : guest->seats) {
        seat.channel->header.blocks_used.store(channel::kBlocks);
        guest->send(wire::Grow{.channel = seat.attach.channel});
      }
    }
  }
  EXPECT_TRUE(pair(client, server, connection, 0, 1));
  EXPECT_GT(granted(), kBudgetBytes / 3);
}

TEST_F(Budget, APoolGrowsNoFurtherThanBothSidesHaveMapped) {
  channel::Header& header = client_seat().channel->header;
  header.mapped_blocks[server_seat().attach.side].store(3);
  EXPECT_EQ(grow(client, client_seat()), 3);
  EXPECT_TRUE(eventually([&] { return server.has_notice(wire::Mailbox::kGrowth); }));
  EXPECT_FALSE(client.has_notice(wire::Mailbox::kGrowth));
}

// What one VM holds beyond its sixteenth does not count, so it takes many to make memory scarce.
class CrowdedBudget : public Budget {
 protected:
  static constexpr int kVms = 12;
  CrowdedBudget() : Budget("64MiB", kVms) {}
};

TEST_F(CrowdedBudget, GrowthHasAPriceOnceMemoryIsScarceAndAPoolWithNoShortagesShrinks) {
  const auto grow_by_halves = [](ScriptedGuest& one, ScriptedGuest& other) {
    while (grow(one, one.seats.begin()->second) < 16) {
    }
    while (grow(other, other.seats.begin()->second) < 32) {
    }
  };
  grow_by_halves(client, server);
  std::deque<ScriptedGuest> guests;
  std::vector<Connection> connections;
  for (int vm = 2; vm < kVms; vm += 2) {
    ScriptedGuest& one = guests.emplace_back(host, vm);
    ScriptedGuest& other = guests.emplace_back(host, vm + 1);
    ASSERT_TRUE(pair(one, other, connections.emplace_back(host.connect(vm, vm + 1))));
    grow_by_halves(one, other);
  }
  channel::Channel& memory = *client_seat().channel;
  EXPECT_EQ(memory.demand.price.load(), 1);
  // Bursts still reach the pool's end, but too rarely to pay for it.
  const auto has_shrunk = [&] {
    for (ScriptedGuest& guest : guests) guest.seats.begin()->second.channel->header.blocks_used.store(32);
    memory.header.blocks_used.store(memory.header.block_limit.load());
    return memory.header.block_limit.load() < 32;
  };
  host.agent.call("budget", {{"bytes", 2 * granted()}});
  EXPECT_TRUE(eventually([&] { return !has_shrunk() && memory.demand.price.load() >= 16; }));
  EXPECT_FALSE(eventually(has_shrunk, std::chrono::seconds(6))) << "while memory is spare";
  host.agent.call("budget", {{"bytes", granted() / 3 * 4}});
  EXPECT_TRUE(eventually(has_shrunk));
}

TEST(DefaultBudget, FollowsTheVmsAndChannelsUpToAPartOfTheMemory) {
  constexpr int64_t kMiB = 1 << 20;
  const agent::AutomaticBudget large(64 * 1024 * kMiB, INT64_MAX);
  EXPECT_EQ(large.next(40, 200, 0, 0), 256 * kMiB);
  EXPECT_EQ(large.next(40, 200, 256 * kMiB, 250 * kMiB), 256 * kMiB) << "use alone does not raise it";
  EXPECT_EQ(large.next(80, 400, 0, 0), 512 * kMiB);
  EXPECT_EQ(large.next(40, 2048, 0, 0), 512 * kMiB);
  EXPECT_EQ(large.next(250, 12'000, 0, 0), 1024 * kMiB);
  EXPECT_EQ(large.next(2, 1, 1024 * kMiB, 300 * kMiB), 600 * kMiB);
  EXPECT_EQ(agent::AutomaticBudget(16 * 1024 * kMiB, INT64_MAX).ceiling(), 512 * kMiB);
  EXPECT_EQ(agent::AutomaticBudget(64 * 1024 * kMiB, 100 * kMiB).ceiling(), 256 * kMiB);
}

TEST(DefaultBudget, RisesOnAHostWithManyVms) {
  constexpr int kVms = 50;
  const OneHost host({}, kVms);
  EXPECT_EQ(host.agent.status().at("budget_bytes"), 256 << 20);
  std::deque<ScriptedGuest> guests;
  std::vector<Connection> connections;
  for (int vm = 0; vm < kVms; vm += 2) {
    ScriptedGuest& one = guests.emplace_back(host, vm);
    ASSERT_TRUE(
        pair(one, guests.emplace_back(host, vm + 1), connections.emplace_back(host.connect(vm, vm + 1))));
  }
  EXPECT_EQ(host.agent.status().at("budget_bytes"),
            std::min<int64_t>(320 << 20, agent::AutomaticBudget::of_this_host().ceiling()));
}

TEST_F(Budget, ALargeWriteThatLackedRoomGetsALargerStep) {
  client_seat().channel->demand.burst_blocks.store(34);
  client.send(wire::Grow{.channel = client_seat().attach.channel});
  EXPECT_TRUE(eventually([&] { return client_seat().channel->header.block_limit.load() == 8; }));
}

TEST_F(Budget, AThirdVmCannotGrowAChannel) {
  ScriptedGuest third(host, 2);
  third.send(wire::Grow{.channel = client_seat().attach.channel});
  ASSERT_TRUE(pair(third, server, host.connect(2, 1)));
  EXPECT_EQ(client_seat().channel->header.block_limit.load(), 2);
}

TEST_F(Budget, AHoarderOfChannelsGetsHalfAndItsServerStillServesOthers) {
  ScriptedGuest hoarder(host, 2);
  const Connection bait = host.connect(2, 1);
  uint32_t lanes = 0;
  while (pair(hoarder, server, bait, 0, lanes)) ++lanes;
  EXPECT_GT(lanes, 40);
  EXPECT_LE(granted(), kBudgetBytes / 2 + 4 * kBlockBytes);
  EXPECT_TRUE(pair(client, server, connection, 0, 1));
}

TEST_F(Budget, SlotsInAnOldChannelDoNotPassIt) {
  const int64_t spent = granted();
  host.agent.call("budget", {{"bytes", spent}});
  std::vector<Connection> more;
  uint32_t paired = 1;
  while (paired < 64 && pair(client, server, more.emplace_back(host.connect(0, 1)))) ++paired;
  EXPECT_EQ(paired, channel::Channel::kEarlySlots) << "those that lie in the channel's first page";
  EXPECT_EQ(granted(), spent);
}

TEST_F(Budget, IdleMemoryIsGivenBackButNotBlocksInUse) {
  channel::Channel& memory = *client_seat().channel;
  while (grow(client, client_seat()) < 32) {
  }
  std::memset(memory.pool, 'x', 32 * kBlockBytes);
  memory.header.blocks_used.store(32);
  memory.free_chunks[20].store(~uint64_t{1});
  ASSERT_GE(host.total("shm_memory_bytes"), 32 * kBlockBytes);
  EXPECT_TRUE(
      eventually([&] { return host.total("shm_memory_bytes") < 2 * kBlockBytes; }, kLongerThanPromised));
  EXPECT_EQ(memory.pool[20 * channel::kChunksPerBlock][0], 'x');
  EXPECT_EQ(memory.header.block_limit.load(), 21);
  // The first blocks are granted again once their pages have been freed.
  EXPECT_TRUE(eventually([&] { return memory.free_chunks[0].load() == ~uint64_t{0}; }));
  EXPECT_FALSE(client_seat().sealed());
}

TEST_F(Budget, ASurvivorKeepsOnlyItsUnreadBytes) {
  channel::Channel& memory = *client_seat().channel;
  std::memset(memory.pool, 'x', 2 * kBlockBytes);
  memory.free_chunks[1].store(~uint64_t{1});
  server.session.reset();
  ASSERT_TRUE(eventually([&] { return granted() == 0; }));
  EXPECT_TRUE(eventually([&] { return memory.pool[0][0] == 0; }));
  EXPECT_EQ(memory.pool[channel::kChunksPerBlock][0], 'x');
}

TEST_F(Budget, AChannelWithNoConnectionIsDropped) {
  client_seat().end().hold.store(channel::Hold::kLeft);
  server_seat().end().hold.store(channel::Hold::kLeft);
  EXPECT_TRUE(eventually([&] { return client.has_notice(wire::Mailbox::kSeals); }, kLongerThanPromised));
  EXPECT_EQ(granted(), 0);
}

TEST_F(Budget, LoweringItTakesEffectAtOnce) {
  host.agent.call("budget", {{"bytes", 0}});
  EXPECT_TRUE(client_seat().sealed());
  EXPECT_EQ(granted(), 0);
  EXPECT_FALSE(pair(client, server, connection));
  client.seats.clear();
  host.agent.call("budget", {{"bytes", nullptr}});
  EXPECT_TRUE(attend_until(client, server, [&] { return !client.seats.empty(); })) << "the offers were kept";
  EXPECT_EQ(host.agent.status().at("budget_bytes"), kBudgetBytes);
}

}  // namespace
}  // namespace nearwire::test
