#include <sys/wait.h>

#include <csignal>

#include <thread>

#include "agent/broker/vm.hpp"
#include "agent/processes/process.hpp"
#include "two_guests.hpp"

namespace nearwire::test {
namespace {

using wire::Offer;
using wire::Reason;

class Pairing : public TwoGuests {
 protected:
  // The server's true offer waits, and `guest` makes a false one for the other end.
  void expect_refused(ScriptedGuest& guest, const Offer& offer) {
    server.offer(connection.server);
    guest.send(offer);
    ASSERT_TRUE(attend_until(guest, server, [&] { return guest.refusals.contains(offer.token); }));
    EXPECT_EQ(guest.refusals.at(offer.token), Reason::kUnverified);
    EXPECT_TRUE(guest.channels.empty());
    EXPECT_TRUE(pair(client, server, connection));
  }
};

TEST_F(Pairing, TwoEndsGetOppositeSidesOfOneSlot) {
  ASSERT_TRUE(pair(client, server, connection));
  EXPECT_EQ(client_seat().attach.channel, server_seat().attach.channel);
  EXPECT_EQ(client_seat().attach.slot, server_seat().attach.slot);
  EXPECT_NE(client_seat().attach.side, server_seat().attach.side);
  EXPECT_EQ(client_seat().end().cookie, ScriptedGuest::offer_of(connection.client).cookie);
  EXPECT_EQ(server_seat().end().descriptor.load(), connection.server.get());
  EXPECT_EQ(host.total("shm_connections"), 1);
  EXPECT_EQ(host.total("paired_connections"), 1);
}

TEST_F(Pairing, WorksOverIpv6) {
  EXPECT_TRUE(pair(client, server, host.connect(0, 1, lab::Vm{1}.ipv6())));
}

TEST_F(Pairing, AnOfferWhoseProcessHasJustClosedTheSocketIsRefused) {
  base::Descriptor offered(dup(connection.client.get()));
  const int token = offered.get();
  client.offer(offered);
  std::this_thread::sleep_for(std::chrono::milliseconds(10));  // in which it is examined
  offered.reset();
  server.offer(connection.server);
  ASSERT_TRUE(attend_until(client, server, [&] { return client.seats.size() + client.refusals.size() > 0; }));
  EXPECT_TRUE(client.refusals.contains(token));
}

TEST_F(Pairing, NoSlotIsGivenBeforeBothHaveMapped) {
  client.offer(connection.client);
  server.offer(connection.server);
  ASSERT_TRUE(attend_until(client, client, [&] { return !client.channels.empty(); }));
  EXPECT_EQ(host.total("paired_connections"), 0);
  server.accepts_channels = false;
  ASSERT_TRUE(attend_until(client, server, [&] { return client.has_answer(connection.client); }));
  EXPECT_EQ(client.refusals.at(connection.client.get()), Reason::kDescriptors);
}

TEST_F(Pairing, ConnectionsShareAChannelUnlessLanesDifferOrItIsFull) {
  std::vector<Connection> more;
  while (more.size() < channel::kSlots)
    ASSERT_TRUE(pair(client, server, more.emplace_back(host.connect(0, 1))));
  EXPECT_EQ(client.channels.size(), 1);
  ASSERT_TRUE(pair(client, server, connection));
  EXPECT_EQ(client.channels.size(), 2);
  ASSERT_TRUE(pair(client, server, host.connect(0, 1), 0, 1));
  EXPECT_EQ(client.channels.size(), 3);
}

TEST_F(Pairing, ASlotIsReusedOnlyWhenBothEndsHaveLeft) {
  ASSERT_TRUE(pair(client, server, connection));
  const auto first = std::pair(client_seat(), server_seat());
  first.first.end().hold.store(channel::Hold::kLeft);
  ASSERT_TRUE(pair(client, server, connection));
  EXPECT_EQ(client_seat().attach.slot, 1);
  first.second.incoming().tail.store(channel::Tail::kSealed);
  first.second.end().hold.store(channel::Hold::kLeft);
  ASSERT_TRUE(pair(client, server, connection));
  EXPECT_EQ(client_seat().attach.slot, 0);
  EXPECT_FALSE(server_seat().sealed());
}

TEST_F(Pairing, AWrongCookieIsRefused) {
  Offer offer = ScriptedGuest::offer_of(connection.client);
  offer.cookie = ~uint64_t{0};  // which sock_diag takes for "any"
  expect_refused(client, offer);
}

TEST_F(Pairing, ADescriptorThatIsNotTheSocketIsRefused) {
  Offer offer = ScriptedGuest::offer_of(connection.client);
  offer.descriptor = client.session.get();
  expect_refused(client, offer);
}

TEST_F(Pairing, AThirdVmCannotOfferAnothersAddress) {
  ScriptedGuest third(host, 2);
  expect_refused(third, ScriptedGuest::offer_of(connection.client));
}

TEST_F(Pairing, VmsOfDifferentTenantsAreNeverPaired) {
  control::VmSpec spec = host.spec(1);
  spec.tenant = "other";
  host.agent.add(spec);
  server.call();
  client.offer(connection.client);
  server.offer(connection.server);
  ASSERT_TRUE(offers_become(2));
  // Work is done in order, so by the time a later connection is paired the first has had its chance.
  ScriptedGuest third(host, 2);
  ASSERT_TRUE(pair(client, third, host.connect(0, 2)));
  EXPECT_EQ(host.agent.status().at("offers"), 2);
  EXPECT_EQ(host.total("paired_connections"), 1);
}

TEST_F(Pairing, TwoProcessesOfOneVmPairOnLoopback) {
  ScriptedGuest sidecar(host, 0);
  EXPECT_TRUE(pair(client, sidecar, host.connect(0, 0, "127.0.0.1")));
  EXPECT_TRUE(pair(client, sidecar, host.connect(0, 0)));
}

TEST_F(Pairing, AProcessPairsWithItselfOnlyWithTheFlag) {
  const Connection inside = host.connect(0, 0, "127.0.0.1");
  EXPECT_FALSE(pair(client, client, inside));
  ASSERT_TRUE(attend_until(client, client, [&] { return client.refusals.size() == 2; }));
  EXPECT_TRUE(pair(client, client, inside, Offer::kWithinVm));
}

TEST_F(Pairing, ALaterOfferReplacesThatOfTheSameDescriptor) {
  Offer offer = ScriptedGuest::offer_of(connection.client);
  client.send(offer);
  offer.token = 7777;
  client.send(offer);
  ASSERT_TRUE(pair(client, server, host.connect(0, 1)));
  EXPECT_EQ(host.agent.status().at("offers"), 1);
  server.offer(connection.server);
  EXPECT_TRUE(attend_until(client, server, [&] { return client.seats.contains(offer.token); }));
}

TEST_F(Pairing, ASendBufferIsWidenedUnlessTheProgramChoseItsSize) {
  ASSERT_TRUE(pair(client, server, connection));
  const int chosen = 8192;
  setsockopt(connection.server.get(), SOL_SOCKET, SO_SNDBUF, &chosen, sizeof chosen);
  for (const auto& [guest, seat] :
       {std::pair(&server, server_seat().attach), {&client, client_seat().attach}})
    guest->send(wire::Widen{.side = seat.side, .slot = seat.slot, .channel = seat.channel, .bytes = 1 << 30});
  const auto option = [](const base::Descriptor& socket, int name) {
    return agent::socket_option<uint32_t>(socket.get(), name);
  };
  EXPECT_TRUE(eventually([&] {
    return option(connection.client, SO_SNDBUF) == wire::Widen::kMostBytes &&
           option(connection.client, SO_BUF_LOCK) == 0;
  }));
  EXPECT_EQ(option(connection.server, SO_SNDBUF), 2 * chosen);
}

TEST_F(Pairing, AGuestHearsThatAnAddressIsFarAndWhenItArrives) {
  host.agent.depart("vm1");
  const Offer offer = ScriptedGuest::offer_of(connection.client);
  const uint32_t hash = wire::hash_of_address(offer.remote.address);
  client.send(offer);
  ASSERT_TRUE(attend_until(client, client, [&] { return client.far_addresses.contains(hash); }));
  EXPECT_FALSE(client.has_notice(wire::Mailbox::kArrivals));
  host.agent.arrive(host.spec(1));
  EXPECT_TRUE(client.has_notice(wire::Mailbox::kArrivals));
  EXPECT_NE(client.mailbox->arrivals[wire::bucket_of(hash) / 64].load() >> wire::bucket_of(hash) % 64 & 1, 0);
}

TEST_F(Pairing, AGuestOfAnotherVersionIsTurnedAwayUntouched) {
  const ScriptedGuest newer(host, 2, wire::kVersion + 1);
  EXPECT_TRUE(eventually([&] { return newer.session_is_closed(); }));
  EXPECT_EQ(newer.mailbox->notices.load(), 0);
  EXPECT_TRUE(pair(client, server, connection));
}

TEST_F(Pairing, ADescriptorThatIsSlowToCloseStallsNobody) {
  ScriptedGuest third(host, 2);
  Connection stuck = host.connect(2, 1);
  const std::vector<char> bytes(size_t{1} << 20);
  while (send(stuck.client.get(), bytes.data(), bytes.size(), MSG_DONTWAIT) > 0) {
  }
  const linger for_long{1, 600};
  ASSERT_EQ(setsockopt(stuck.client.get(), SOL_SOCKET, SO_LINGER, &for_long, sizeof for_long), 0);
  // Stopping the supervisor too keeps it from replacing the worker, whose close must be the last.
  const auto status = host.agent.status();
  for (const char* process : {"pid", "worker_pid"}) kill(status.at(process), SIGSTOP);
  third.send(wire::Grow{}, std::array{stuck.client.get()});
  stuck.client.reset();
  for (const char* process : {"worker_pid", "pid"}) kill(status.at(process), SIGCONT);
  EXPECT_TRUE(eventually([&] { return third.session_is_closed(); }));
  EXPECT_TRUE(pair(client, server, connection));
  EXPECT_EQ(host.agent.status().at("restarts"), 0);
}

TEST_F(Pairing, AFloodOfOffersSpendsOnlyItsOwnVmsShare) {
  ScriptedGuest third(host, 2);
  const Connection bait = host.connect(2, 1);
  Offer offer = ScriptedGuest::offer_of(bait.client);
  while (third.refusals.empty() && !third.session_is_closed()) {
    offer.token = ++offer.descriptor;
    third.send(offer);
    third.attend();
  }
  ASSERT_FALSE(third.refusals.empty());
  EXPECT_EQ(third.refusals.begin()->second, Reason::kBudget);
  EXPECT_TRUE(pair(client, server, connection));
  third.session.reset();
  EXPECT_TRUE(offers_become(0));
}

}  // namespace
}  // namespace nearwire::test
