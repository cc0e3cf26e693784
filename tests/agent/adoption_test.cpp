// What a worker does with its predecessor's channels. One scripted guest has both ends of the connection,
// since a channel is adopted by process. test_agent_restarts.py has real guests in two VMs.
#include <sys/mman.h>

#include <csignal>

#include "agent/channels/channel_file.hpp"
#include "agent/channels/lease.hpp"
#include "agent/placement/homes.hpp"
#include "agent/processes/process.hpp"
#include "lab/hypervisor/copy.hpp"
#include "protocol/channel/host.hpp"
#include "two_guests.hpp"

namespace nearwire::test {
namespace {

using wire::Mailbox;

class Adoption : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(pair_within(connection)); }

  bool pair_within(const Connection& one) { return pair(guest, guest, one, wire::Offer::kWithinVm); }
  [[nodiscard]] ScriptedGuest::Seat seat(const base::Descriptor& socket) const {
    return guest.seats.at(socket.get());
  }
  [[nodiscard]] channel::Channel& memory() const { return *seat(connection.client).channel; }
  [[nodiscard]] nlohmann::json figure(const char* name) const { return host.agent.status().at(name); }

  void leave_unread() const { write_to_ring(seat(connection.server), connection.server, "unread"); }
  [[nodiscard]] bool has_been_recalled() const { return read_from_kernel(connection.client, 6) == "unread"; }

  uint32_t grow() {
    memory().header.starved.store(1);
    guest.send(wire::Grow{.channel = seat(connection.client).attach.channel});
    EXPECT_TRUE(eventually([&] { return memory().header.starved.load() == 0; }));
    return memory().header.block_limit.load();
  }

  OneHost host;
  ScriptedGuest guest{host, 0};
  Connection connection = host.connect(0, 0);
};

TEST_F(Adoption, AGuestOfALaterReleaseIsPairedAndKeepsItsRings) {
  constexpr uint32_t kUnknown = 0xffff'0000;
  guest.unknown_bytes = 200;
  guest.mailbox->guest_features.store(kUnknown);
  memory().features[0] = kUnknown;
  host.replace_worker(SIGHUP);
  guest.call_successor();
  guest.send(kUnknown, std::array{connection.client.get()});
  const Connection later = host.connect(0, 0);
  ASSERT_TRUE(pair(guest, guest, later, wire::Offer::kWithinVm | kUnknown));
  EXPECT_EQ(seat(later.client).channel, &memory());
  EXPECT_FALSE(seat(connection.client).sealed());
}

// A channel that the agent fails to open is neither adopted nor sealed for that process.
TEST_F(Adoption, AMappingThatChangesAfterItWasListedIsStillOpened) {
  constexpr size_t kPage = 4096;
  const base::Descriptor file(memfd_create("nearwire-changing", MFD_CLOEXEC));
  void* start = mmap(nullptr, kPage, PROT_READ, MAP_SHARED, file.get(), 0);
  const agent::Process self(getpid());
  const auto listed = self.memfds();
  const auto found = std::ranges::find(listed, "nearwire-changing", &agent::Process::Memfd::name);
  ASSERT_NE(found, listed.end());
  start = mremap(start, kPage, 2 * kPage, MREMAP_MAYMOVE);
  EXPECT_TRUE(self.open(*found));
  munmap(start, 2 * kPage);
  EXPECT_FALSE(self.open(*found));
}

TEST_F(Adoption, AKillOrAReloadSealsNothing) {
  const auto granted = figure("granted_bytes");
  for (const int signal : {SIGKILL, SIGHUP, SIGSTOP}) {
    host.replace_worker(signal);
    EXPECT_FALSE(seat(connection.client).sealed() || seat(connection.server).sealed());
    EXPECT_TRUE(guest.has_notice(Mailbox::kHungUp) && guest.bell_rang());
    EXPECT_EQ(figure("granted_bytes"), granted);
    EXPECT_EQ(host.total("shm_connections"), 1);
  }
}

TEST_F(Adoption, ADepartureSealsTheChannelsOfAGuestThatHasNotCalled) {
  host.replace_worker(SIGKILL);
  leave_unread();
  guest.bell_rang();
  host.agent.depart("vm0");
  EXPECT_TRUE(seat(connection.client).sealed() && seat(connection.server).sealed());
  EXPECT_TRUE(has_been_recalled() && guest.bell_rang());
}

// A door that closes shuts each waiting call in this direction, and then hears it.
TEST_F(Adoption, AGuestWhoseCallWasCutShortIsNotTakenForDead) {
  host.replace_worker(SIGKILL);
  leave_unread();
  guest.call_successor();
  shutdown(guest.session.get(), SHUT_WR);
  host.agent.depart("vm0");
  ASSERT_TRUE(eventually([&] { return memory().header.state.load() != 0; }));
  EXPECT_EQ(memory().header.state.load(), channel::Header::kSealed);
  EXPECT_TRUE(has_been_recalled());
}

TEST_F(Adoption, AGuestWhoseBellCouldNotBeBorrowedIsPagedOnceItHasCalled) {
  const int bell = guest.mailbox->bell_descriptor.exchange(-1);
  host.replace_worker(SIGKILL);
  guest.mailbox->bell_descriptor.store(bell);
  guest.call_successor();
  grow();
  ASSERT_FALSE(guest.bell_rang());
  host.agent.depart("vm0");
  EXPECT_TRUE(guest.bell_rang());
}

// The guest can read a Grant long after its agent has died, and so after a departure has been confirmed.
TEST_F(Adoption, AChannelThatWasStillInItsGrantIsFitToMigrate) {
  const Connection second = host.connect(0, 0);
  for (const auto* socket : {&second.client, &second.server}) guest.offer(*socket, wire::Offer::kWithinVm, 1);
  ASSERT_TRUE(eventually([&] { return figure("channels") == 2; }));
  host.replace_worker(SIGKILL);
  host.agent.depart("vm0");
  wire::Grant grant{};
  std::vector<base::Descriptor> files;
  ASSERT_GT(base::receive_message(guest.session.get(), std::as_writable_bytes(std::span(&grant, 1)), files),
            0);
  EXPECT_NO_THROW(lab::require_sealed(files.at(0).get(), "the channel"));
}

TEST_F(Adoption, AnEnabledChannelIsNotFitToMigrate) {
  const agent::Process self(getpid());
  const auto listed = self.memfds();
  const auto found = std::ranges::find_if(
      listed, [](const auto& each) { return agent::ChannelName::parse(each.name).has_value(); });
  ASSERT_NE(found, listed.end());
  EXPECT_THROW(lab::require_sealed(self.open(*found).get(), "the channel"), std::runtime_error);
}

TEST_F(Adoption, NewConnectionsShareTheAdoptedChannel) {
  host.replace_worker(SIGKILL);
  guest.call_successor();
  const Connection second = host.connect(0, 0);
  ASSERT_TRUE(pair_within(second));
  EXPECT_EQ(seat(second.client).channel, &memory());
  EXPECT_NE(seat(second.client).attach.slot, seat(connection.client).attach.slot);
  EXPECT_FALSE(seat(connection.client).sealed());
}

TEST_F(Adoption, APoolGrowsOnAndNoBlockInUseIsGrantedAgain) {
  ASSERT_EQ(grow(), 4);
  memory().free_chunks[3].store(0);
  host.replace_worker(SIGKILL);
  guest.call_successor();
  EXPECT_EQ(grow(), 8);
  EXPECT_EQ(memory().free_chunks[3].load(), 0);
  EXPECT_EQ(memory().free_chunks[7].load(), channel::kWholeBlock);
}

TEST_F(Adoption, ASlotOfWhichOneEndWasNeverToldIsGivenUp) {
  seat(connection.server).end().hold.store(channel::Hold::kGranted);
  host.replace_worker(SIGKILL);
  EXPECT_FALSE(seat(connection.client).sealed()) << "the guest may yet find the message in its old session";
  guest.call_successor();
  EXPECT_TRUE(eventually([&] { return seat(connection.server).end().has_left(); }));
  EXPECT_TRUE(seat(connection.client).sealed());
}

TEST_F(Adoption, ARequestForARecallThatWasLostIsMadeUpFor) {
  host.replace_worker(SIGKILL);
  write_to_ring(seat(connection.server), connection.server, "");
  seat(connection.client).incoming().tail.fetch_or(channel::Tail::kSealed);
  guest.call_successor();
  EXPECT_TRUE(eventually([&] { return !resets_on_close(connection.server); }));
}

TEST_F(Adoption, AGuestThatHasLeftItsChannelsGetsNoSlotInThem) {
  host.replace_worker(SIGKILL);
  channel::Channel& old = memory();
  guest.call();
  ASSERT_TRUE(pair_within(connection));
  EXPECT_NE(&memory(), &old);
  EXPECT_TRUE(eventually([&] { return (old.header.state.load() & channel::Header::kSealed) != 0; }));
}

TEST_F(Adoption, AForgedLeaseCannotAimARecallAtAnotherSocket) {
  const Connection other = host.connect(0, 2);
  channel::End& end = seat(connection.server).end();
  end.descriptor.store(other.client.get());
  end.cookie = ScriptedGuest::offer_of(other.client).cookie;
  host.replace_worker(SIGKILL);
  leave_unread();
  host.agent.depart("vm0");
  ASSERT_EQ(send(other.client.get(), "own", 3, MSG_NOSIGNAL), 3);
  EXPECT_EQ(read_from_kernel(other.server, 3), "own");
}

TEST_F(Adoption, AllOfALeases64BitsOfProofCount) {
  const agent::LeaseSigner signer(agent::LeaseSigner::make_key());
  const auto own = std::make_unique<channel::Channel>();
  agent::Lease lease;
  lease.ends[0].cookie = 7;
  for (int bit = 0; bit < 64; ++bit) {
    signer.write(*own, 1, 0, lease);
    ASSERT_EQ(signer.read(*own, 1, 0).ends[0].cookie, lease.ends[0].cookie);
    own->end(0, 0).proof ^= uint64_t{1} << bit;
    EXPECT_EQ(signer.read(*own, 1, 0).ends[0].cookie, agent::kNoCookie) << bit;
  }
}

TEST_F(Adoption, AProcessKeepsItsHomeAndThePlannerStartsFromThere) {
  constexpr uint32_t kHome = 2;
  wire::Home shared{};
  for (uint32_t core = 0; core < 4; ++core) shared.allowed.add(core);
  shared.cores.add(kHome);
  shared.taken = shared.cores;
  shared.plan.store(7);
  asio::io_context loop;
  agent::Homes homes(loop);
  homes.set_enabled(true);
  homes.add(shared, getpid(), [](const auto&) { ADD_FAILURE() << "its threads were released"; });
  EXPECT_TRUE(shared.plan.load() != 0 && shared.cores.has(kHome));
  EXPECT_EQ(homes.cores_in_use(), std::vector{kHome});

  std::vector<agent::Dweller> dwellers{{.load = 0.1, .home = {kHome}}};
  agent::Planner({0, 1, 2, 3}, dwellers).plan(dwellers, std::array{1.0, 1.0, 0.9, 1.0});
  EXPECT_EQ(dwellers[0].home, std::vector{kHome});
}

TEST_F(Adoption, ASwitchStillKnowsItsPorts) {
  host.replace_worker(SIGKILL);
  host.agent.call("tcp", {{"ports", {1}}});
  EXPECT_FALSE(seat(connection.client).sealed());
  host.agent.call("tcp", {{"ports", {ScriptedGuest::offer_of(connection.client).remote.port}}});
  EXPECT_TRUE(seat(connection.client).sealed());
}

TEST_F(Adoption, AStopSealsEvenIfItComesBetweenTwoWorkers) {
  const auto status = host.agent.status();
  const pid_t supervisor = status.at("pid");
  kill(supervisor, SIGSTOP);
  kill(status.at("worker_pid"), SIGKILL);
  kill(supervisor, SIGINT);
  kill(supervisor, SIGCONT);
  EXPECT_TRUE(eventually([&] { return seat(connection.client).sealed(); }));
}

}  // namespace
}  // namespace nearwire::test
