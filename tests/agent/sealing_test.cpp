#include <fmt/format.h>

#include "agent/channels/channel_file.hpp"
#include "base/files.hpp"
#include "two_guests.hpp"

namespace nearwire::test {
namespace {

using channel::Header;
using wire::Mailbox;

class Sealing : public TwoGuests {
 protected:
  void SetUp() override { ASSERT_TRUE(pair(client, server, connection)); }

  [[nodiscard]] uint32_t state() const { return client_seat().channel->header.state.load(); }
};

TEST_F(Sealing, DepartureIsCompleteWhenItReturns) {
  host.agent.depart("vm1");
  EXPECT_TRUE(client_seat().sealed() && server_seat().sealed());
  EXPECT_EQ(state(), Header::kSealed);
  EXPECT_TRUE(client.has_notice(Mailbox::kSeals) && client.bell_rang());
  EXPECT_TRUE(server.has_notice(Mailbox::kHungUp) && server.bell_rang() && server.session_is_closed());
  EXPECT_FALSE(client.has_notice(Mailbox::kHungUp));
  EXPECT_THROW(server.call(), std::system_error);
  const std::string maps = base::read_file("/proc/" + host.agent.status().at("worker_pid").dump() + "/maps");
  EXPECT_EQ(maps.find(channel::kMemfdPrefix), std::string::npos);
  EXPECT_EQ(maps.find(wire::kMailboxName), maps.rfind(wire::kMailboxName)) << "only the client's may be left";
}

// With vm.memfd_noexec=1 every memfd is made as this one is.
TEST(SealedMark, CanBeSetOnAMemfdThatMayNotBeExecuted) {
  constexpr unsigned kNoExecSeal = 8;
  const base::Descriptor memfd(memfd_create("channel", kNoExecSeal));
  if (!memfd) GTEST_SKIP() << "that came in Linux 6.3";
  agent::mark_sealed("/proc/self/fd/" + std::to_string(memfd.get()));
  struct stat file {};
  ASSERT_EQ(fstat(memfd.get(), &file), 0);
  EXPECT_NE(file.st_mode & S_ISVTX, 0U);
}

TEST_F(Sealing, TheMemfdIsMarkedBeforeTheDepartureReturns) {
  host.agent.depart("vm1");
  const auto start = reinterpret_cast<uintptr_t>(client_seat().channel);
  const auto path = fmt::format("/proc/self/map_files/{:x}-{:x}", start, start + sizeof(channel::Channel));
  struct stat file {};
  ASSERT_EQ(stat(path.c_str(), &file), 0);
  EXPECT_NE(file.st_mode & S_ISVTX, 0U);
}

TEST_F(Sealing, ASleeperIsWoken) {
  channel::Ring& ring = client_seat().incoming();
  auto sleeper = sleep_on(ring);
  host.agent.depart("vm1");
  EXPECT_TRUE(sleeper.get());
}

TEST_F(Sealing, APeerCannotAimARecallAtAnotherSocket) {
  const Connection other = host.connect(1, 2);
  leave_unread();
  server_seat().end().descriptor.store(other.client.get());
  server_seat().end().cookie = ScriptedGuest::offer_of(other.client).cookie;
  host.agent.depart("vm1");
  ASSERT_EQ(send(other.client.get(), "own", 3, MSG_NOSIGNAL), 3);
  EXPECT_EQ(read_from_kernel(other.server, 3), "own");
}

class EndedChannel : public Sealing {
 protected:
  void SetUp() override {
    Sealing::SetUp();
    leave_unread();
    server.session.reset();
    ASSERT_TRUE(eventually([&] { return client.bell_rang(); }));
    ASSERT_GT(granted(), 0);
  }

  [[nodiscard]] int64_t granted() const { return host.agent.status().at("granted_bytes"); }
};

TEST_F(EndedChannel, StaysInTheBudgetUntilItsReaderLeaves) {
  client_seat().end().hold.store(channel::Hold::kLeft);
  EXPECT_TRUE(eventually([&] { return granted() == 0; }));
}

TEST_F(EndedChannel, GoesWithItsReadersSession) {
  client.session.reset();
  EXPECT_TRUE(eventually([&] { return granted() == 0; }));
}

TEST_F(EndedChannel, GoesWithItsReadersVmAndNotItsWriters) {
  host.agent.depart("vm1");
  EXPECT_GT(granted(), 0);
  host.agent.depart("vm0");
  EXPECT_EQ(granted(), 0);
}

TEST_F(Sealing, TheEndOfASessionIsNoDeath) {
  leave_unread();
  server.session.reset();
  ASSERT_TRUE(eventually([&] { return client.bell_rang(); }));
  EXPECT_EQ(state(), Header::kSealed);
  EXPECT_FALSE(client_seat().channel->desk(server_seat().attach.side).has_died());
  EXPECT_FALSE(client_seat().channel->desk(client_seat().attach.side).has_died());
  EXPECT_TRUE(client_seat().sealed());
  EXPECT_TRUE(has_been_recalled());
}

TEST_F(Sealing, TheEndOfAnOldSessionDoesNotHangUpOnTheNew) {
  base::Descriptor old = std::move(server.session);
  server.call();
  old.reset();
  ASSERT_TRUE(eventually([&] { return client.bell_rang(); }));
  ASSERT_TRUE(pair(client, server, connection));
  EXPECT_FALSE(server.has_notice(Mailbox::kHungUp));
}

TEST_F(Sealing, HooksCanBeRepeatedAndRolledBack) {
  const auto incarnation = host.agent.status().at("vms").at(1).at("incarnation");
  host.agent.arrive({.name = "vm1", .netns = {}, .addresses = {}, .tenant = {}});
  EXPECT_EQ(host.agent.add(host.spec(1)), incarnation);
  EXPECT_FALSE(client_seat().sealed());
  for (int repeat = 0; repeat < 2; ++repeat) host.agent.depart("vm1");
  for (int repeat = 0; repeat < 2; ++repeat) host.agent.arrive(host.spec(1));
  server.call();
  EXPECT_TRUE(pair(client, server, connection));
  for (int repeat = 0; repeat < 2; ++repeat) host.agent.remove("vm1");
  EXPECT_TRUE(client_seat().sealed());
  EXPECT_THROW(host.agent.depart("vm1"), std::runtime_error);
}

TEST_F(Sealing, AnOfferOutlivesAChannelThatWasNeverEnabled) {
  const Connection second = host.connect(0, 1);
  client.offer(second.client, 0, 1);
  server.offer(second.server);
  ASSERT_TRUE(eventually([&] { return host.agent.status().at("channels") == 2; }));
  host.agent.depart("vm1");
  host.agent.arrive(host.spec(1));
  server.call();
  server.offer(second.server);
  EXPECT_TRUE(attend_until(client, server, [&] { return client.seats.contains(second.client.get()); }));
}

TEST_F(Sealing, TheSwitchSealsAtOnceAndHoldsOffersUntilUndone) {
  ScriptedGuest third(host, 2);
  const Connection other = host.connect(0, 2);
  ASSERT_TRUE(pair(client, third, other));
  const nlohmann::json ports{ScriptedGuest::offer_of(connection.client).remote.port};
  host.agent.call("tcp", {{"ports", ports}});
  EXPECT_TRUE(client_seat().sealed());
  EXPECT_FALSE(client.seats.at(other.client.get()).sealed());
  client.offer(connection.client);
  server.offer(connection.server);
  ASSERT_TRUE(offers_become(2));
  host.agent.call("tcp", {{"ports", ports}, {"on", false}});
  EXPECT_TRUE(attend_until(client, server, [&] { return !client_seat().sealed(); }));
}

TEST_F(Sealing, BytesAreCountedOnceAcrossSessions) {
  server.mailbox->totals[3].ring_bytes.store(100);
  EXPECT_EQ(host.total("shm_bytes"), 100);
  server.mailbox->totals[9].ring_bytes.store(20);
  host.agent.depart("vm1");
  host.agent.arrive(host.spec(1));
  server.call();
  server.mailbox->totals[0].tcp_bytes.store(7);
  server.session.reset();
  ASSERT_TRUE(eventually([&] { return host.total("tcp_bytes") == 7; }));
  host.agent.remove("vm1");
  EXPECT_EQ(host.total("shm_bytes"), 120);
  EXPECT_EQ(host.agent.status().at("vm_totals").at("vm1").at("shm_bytes"), 120);
}

}  // namespace
}  // namespace nearwire::test
