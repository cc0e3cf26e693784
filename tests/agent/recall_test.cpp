// The agent's recalls. A scripted guest does nothing unless it is told to, so each is as good as frozen.
#include "protocol/channel/recall.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/stat.h>

#include <csignal>
#include <thread>

#include "agent/channels/channel_file.hpp"
#include "base/error.hpp"
#include "protocol/wire/marks.hpp"
#include "sockets/options.hpp"
#include "two_guests.hpp"

namespace nearwire::test {
namespace {

using namespace std::chrono_literals;
using channel::Header;
using channel::Run;

constexpr size_t kBytes = 256 << 10;

void lock(const base::Descriptor& socket, int command, short type, wire::MarkField field) {
  struct flock range {
    type, SEEK_SET, field.start, field.length, 0
  };
  base::check(fcntl(socket.get(), command, &range), "cannot change a mark");
}

bool has_mark(const base::Descriptor& socket, wire::MarkField field) {
  struct flock range {
    F_WRLCK, SEEK_SET, field.start, field.length, 0
  };
  base::check(fcntl(socket.get(), F_GETLK, &range), "cannot look for a mark");
  return range.l_type != F_UNLCK;
}

class Recall : public TwoGuests {
 protected:
  void SetUp() override { ASSERT_TRUE(pair(client, server, connection)); }

  void fill_both_rings() {
    grow_pool(client, client_seat(), 2 * kBytes / channel::kBlockBytes + 2);
    write_to_ring(client_seat(), connection.client, request);
    write_to_ring(server_seat(), connection.server, answer);
  }

  void expect_all_on_tcp() const {
    EXPECT_TRUE(read_from_kernel(connection.server, request.size()) == request);
    EXPECT_TRUE(read_from_kernel(connection.client, answer.size()) == answer);
    EXPECT_TRUE(eventually(
        [&] { return client_seat().end().run() == Run::kNone && server_seat().end().run() == Run::kNone; }));
    EXPECT_TRUE(is_frozen(client_seat().incoming()) && is_frozen(server_seat().incoming()));
    EXPECT_FALSE(resets_on_close(connection.client) || resets_on_close(connection.server));
  }

  // As if the agent had died after sending so many of the server's bytes.
  void leave_half_recalled(size_t sent) const {
    for (channel::Ring* ring : {&server_seat().outgoing(), &server_seat().incoming()})
      ring->tail.fetch_or(channel::Tail::kSealed);
    server_seat().end().is_borrowed.store(1);
    server_seat().end().set_run(Run::kAgentRecalls);
    freeze(server_seat().outgoing());
    ASSERT_EQ(send(connection.server.get(), answer.data(), sent, 0), sent);
  }

  [[nodiscard]] wire::RecallSocket for_client() const {
    return {.cookie = ScriptedGuest::offer_of(connection.client).cookie};
  }
  [[nodiscard]] uint32_t state() const { return client_seat().channel->header.state.load(); }

  const std::string request = pattern(kBytes);
  const std::string answer = pattern(kBytes + 1);
};

TEST_F(Recall, ADepartureSendsBothRingsOverTcp) {
  fill_both_rings();
  host.agent.depart("vm1");
  EXPECT_EQ(server_seat().end().run(), Run::kNone);
  EXPECT_EQ(state(), Header::kSealed);
  expect_all_on_tcp();
}

TEST_F(Recall, BytesThatWereReadAreNotSentAgain) {
  leave_unread("abcdef");
  channel::View view = agent::whole_view(*client_seat().channel);
  channel::Reader reader(view, client_seat().incoming());
  ASSERT_TRUE(reader.collect());
  ASSERT_EQ(reader.read(2, false, [](const unsigned char*, uint32_t count) { return count; }), 2);
  host.agent.depart("vm0");
  EXPECT_EQ(read_from_kernel(connection.client, 4), "cdef");
}

TEST_F(Recall, AFullSendBufferHoldsUpNoDeparture) {
  fill_both_rings();
  for (const base::Descriptor* socket : {&connection.client, &connection.server}) {
    sockets::set_option(socket->get(), SOL_SOCKET, SO_SNDBUF, 4096);
    sockets::set_option(socket->get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, 1);
  }
  const int locks = sockets::get_option(connection.server.get(), SOL_SOCKET, SO_BUF_LOCK);
  host.agent.depart("vm1");
  EXPECT_EQ(server_seat().end().run(), Run::kNone);
  EXPECT_EQ(sockets::get_option(connection.server.get(), SOL_SOCKET, SO_SNDBUF), 8192);
  EXPECT_EQ(sockets::get_option(connection.server.get(), SOL_SOCKET, SO_BUF_LOCK), locks);
  expect_all_on_tcp();
}

TEST_F(Recall, AnEmptyRingOnlyLosesItsLinger) {
  write_to_ring(client_seat(), connection.client, "");
  write_to_ring(server_seat(), connection.server, "");
  server_seat().end().ending.store(channel::Ending::kResets);
  host.agent.call("drain");
  EXPECT_EQ(state(), Header::kSealed);
  EXPECT_FALSE(resets_on_close(connection.client) || is_frozen(client_seat().outgoing()));
  EXPECT_TRUE(resets_on_close(connection.server)) << "its program has asked for that";
  EXPECT_EQ(server_seat().end().run(), Run::kNone);
}

TEST_F(Recall, ASuccessorGoesOnWhereAKilledAgentStopped) {
  fill_both_rings();
  const pid_t worker = host.agent.status().at("worker_pid");
  kill(worker, SIGSTOP);
  leave_half_recalled(12'345);
  kill(worker, SIGKILL);
  expect_all_on_tcp();
  EXPECT_TRUE(eventually([&] { return server_seat().end().is_borrowed.load() == 0; }));
}

TEST_F(Recall, AnAgentThatIsKilledInADeparturesRecallLosesNothing) {
  fill_both_rings();
  const pid_t worker = host.agent.status().at("worker_pid");
  const auto departure = std::async(std::launch::async, [&] { host.agent.depart("vm1"); });
  while (server_seat().end().run() == Run::kRunning && client_seat().end().run() == Run::kRunning &&
         departure.wait_for(0s) != std::future_status::ready) {
  }
  kill(worker, SIGKILL);
  expect_all_on_tcp();
}

TEST_F(Recall, AWriterThatHasBegunIsLeftToFinish) {
  leave_unread();
  server_seat().end().set_run(Run::kWriterRecalls);
  host.agent.depart("vm1");
  EXPECT_EQ(server_seat().end().run(), Run::kWriterRecalls);
  EXPECT_TRUE(is_frozen(client_seat().incoming())) << "the writer will send them from its own copy";
  EXPECT_EQ(read_from_kernel(connection.client, 0), "");
}

TEST_F(Recall, ARecallThatCannotBeMadeHoldsUpOnlyItsOwnVm) {
  leave_unread();
  lock(connection.server, F_SETLK, F_WRLCK, wire::kRecallMark);
  host.agent.depart("vm0");
  EXPECT_EQ(state(), Header::kSealed);
  EXPECT_TRUE(is_frozen(client_seat().incoming()));
  EXPECT_THROW(host.agent.depart("vm1"), std::runtime_error);
  EXPECT_EQ(host.agent.status().at("vms").at(1).at("state"), "present");
  EXPECT_EQ(read_from_kernel(connection.client, 0), "");
  lock(connection.server, F_SETLK, F_UNLCK, wire::kRecallMark);
  host.agent.depart("vm1");
  EXPECT_EQ(server_seat().end().run(), Run::kNone);
  EXPECT_TRUE(has_been_recalled());
}

// The errand would take the new slot's mark off.
TEST_F(Recall, ASocketGetsNoNewSlotUntilItsRecallIsOver) {
  leave_unread();
  lock(connection.server, F_SETLK, F_WRLCK, wire::kRecallMark);
  host.agent.call("drain");
  host.agent.call("undrain");
  client.offer(connection.client);
  server.offer(connection.server);
  ASSERT_TRUE(pair(client, server, host.connect(0, 1)));  // so both have been heard
  EXPECT_TRUE(client_seat().sealed());
  lock(connection.server, F_SETLK, F_UNLCK, wire::kRecallMark);
  EXPECT_TRUE(has_been_recalled());
  EXPECT_TRUE(attend_until(client, server, [&] { return !client_seat().sealed(); }));
}

// Both guests can die. The test's own process then holds their sockets, in the client's VM.
class RecallAtDeath : public Recall {
 protected:
  void SetUp() override {
    client.call_as_child({connection.client.get(), other.client.get()});
    server.call_as_child({connection.server.get(), other.server.get()});
    Recall::SetUp();
  }

  void announce_heir(const base::Descriptor& socket) const {
    struct stat status {};
    fstat(socket.get(), &status);
    client.seats.at(socket.get()).end().shared_inode.store(status.st_ino);
  }

  Connection other = host.connect(0, 1);
};

TEST_F(RecallAtDeath, ADeadWritersBytesStayInItsRing) {
  leave_unread();
  server.die();
  ASSERT_TRUE(eventually([&] { return client.bell_rang(); }));
  EXPECT_EQ(state(), Header::kSealed);
  EXPECT_TRUE(client_seat().sealed());
  EXPECT_TRUE(client_seat().channel->desk(server_seat().attach.side).has_died());
  EXPECT_FALSE(client_seat().channel->desk(client_seat().attach.side).has_died());
  EXPECT_FALSE(is_frozen(client_seat().incoming()));
  EXPECT_EQ(read_from_kernel(connection.client, 0), "");
}

TEST_F(RecallAtDeath, ADeadWritersRunEndsOnItsHeirsSocketAtAnyNumber) {
  ASSERT_TRUE(pair(client, server, other));
  write_to_ring(client.seats.at(other.client.get()), other.client, "owed");
  write_to_ring(client_seat(), connection.client, "");
  announce_heir(connection.client);
  announce_heir(other.client);
  other.client = base::Descriptor(dup(other.client.get()));
  client.die();
  EXPECT_TRUE(eventually([&] { return !resets_on_close(connection.client); }));
  host.agent.depart("vm0");
  EXPECT_FALSE(resets_on_close(other.client));
  EXPECT_EQ(read_from_kernel(other.server, 4), "owed");
}

TEST_F(RecallAtDeath, ADeadReadersHeirGetsTheBytesBehindItsOwnFin) {
  leave_unread();
  announce_heir(connection.client);
  shutdown(connection.client.get(), SHUT_WR);
  client.die();
  EXPECT_TRUE(has_been_recalled());
  ASSERT_TRUE(eventually([&] { return server.bell_rang(); }));
  EXPECT_FALSE(has_mark(connection.server, wire::kTakenMark));
}

TEST_F(RecallAtDeath, ADeadReadersResetIsLeftForOtherHolders) {
  leave_unread();
  connection.client.reset();
  client.die();
  ASSERT_TRUE(eventually([&] { return server.bell_rang(); }));
  EXPECT_EQ(server_seat().end().run(), Run::kNone);
  EXPECT_TRUE(has_mark(connection.server, {wire::kTakenMark.start + ECONNRESET, 1}));
  EXPECT_EQ(sockets::get_option(connection.server.get(), SOL_SOCKET, SO_ERROR), EPIPE)
      << "the kernel's own answer";
}

TEST_F(RecallAtDeath, ACrashIsInTheHeaderEvenIfTheProcessDiedFirst) {
  write_to_ring(server_seat(), connection.server, "");
  server.die();
  ASSERT_TRUE(eventually([&] { return client.bell_rang(); }));
  ASSERT_EQ(state() & Header::kCrashed, 0);
  host.agent.call("remove", {{"name", "vm1"}, {"crashed", true}});
  EXPECT_NE(state() & Header::kCrashed, 0);
}

TEST_F(Recall, ARequestSealsOneSlotAndWakesBothEnds) {
  const Connection other = host.connect(0, 1);
  ASSERT_TRUE(pair(client, server, other));
  leave_unread();
  auto sleeper = sleep_on(client_seat().incoming());
  const wire::Attach& seat = client_seat().attach;
  client.send(wire::Recall{.side = seat.side, .slot = seat.slot, .channel = seat.channel});
  EXPECT_TRUE(has_been_recalled() && sleeper.get());
  EXPECT_TRUE(eventually([&] { return client.bell_rang(); }) &&
              eventually([&] { return server.bell_rang(); }));
  for (const uint32_t side : {0U, 1U})
    EXPECT_EQ(client_seat().channel->doorbell_of(side, 0).ready[0].load(), uint64_t{1} << seat.slot);
  EXPECT_TRUE(client_seat().sealed() && server_seat().sealed());
  EXPECT_FALSE(client.seats.at(other.client.get()).sealed());
  EXPECT_EQ(state(), 0);
}

TEST_F(Recall, AnotherHolderHasBothRingsRecalledAndTheMarkRemoved) {
  fill_both_rings();
  lock(connection.client, F_OFD_SETLK, F_RDLCK, wire::kRingsMark);
  host.send_alone(0, for_client());
  EXPECT_TRUE(eventually([&] { return !has_mark(connection.client, wire::kRingsMark); }));
  EXPECT_TRUE(client_seat().end().run() == Run::kNone && server_seat().end().run() == Run::kNone);
  expect_all_on_tcp();
}

TEST_F(Recall, TheMarkForReadingStaysWhileThePeerOwesBytes) {
  leave_unread();
  server_seat().end().set_run(Run::kWriterRecalls);
  lock(connection.client, F_OFD_SETLK, F_RDLCK, wire::kRingsMark);
  host.send_alone(0, for_client());
  ASSERT_TRUE(eventually([&] { return !has_mark(connection.client, wire::kWritingRingMark); }));
  EXPECT_TRUE(has_mark(connection.client, wire::kRingsMark));
  server_seat().end().set_run(Run::kNone);
  EXPECT_TRUE(eventually([&] {
    host.send_alone(0, for_client());
    return !has_mark(connection.client, wire::kRingsMark);
  }));
}

TEST_F(Recall, ASealedChannelLeavesNoMark) {
  lock(connection.client, F_OFD_SETLK, F_RDLCK, wire::kRingsMark);
  host.agent.depart("vm0");
  EXPECT_FALSE(has_mark(connection.client, wire::kRingsMark));
}

TEST_F(Recall, ASuccessorFindsASocketByItsCookie) {
  host.replace_worker(SIGKILL);
  write_to_ring(server_seat(), connection.server, "");
  ASSERT_FALSE(client_seat().sealed());
  lock(connection.client, F_OFD_SETLK, F_RDLCK, wire::kRingsMark);
  host.send_alone(0, for_client());
  EXPECT_TRUE(eventually([&] { return !has_mark(connection.client, wire::kRingsMark); }));
  EXPECT_FALSE(resets_on_close(connection.server));
}

TEST_F(Recall, AnotherVmCannotAskForOne) {
  ScriptedGuest stranger(host, 2);
  const wire::Attach& seat = client_seat().attach;
  stranger.send(for_client());
  stranger.send(wire::Recall{.side = seat.side, .slot = seat.slot, .channel = seat.channel});
  ASSERT_TRUE(pair(stranger, server, host.connect(2, 1)));  // so both have been heard
  EXPECT_FALSE(client_seat().sealed());
}

TEST_F(Recall, ARingThatStandsStillIsRecalledAndOneThatMovesIsNot) {
  const Connection other = host.connect(0, 1);
  ASSERT_TRUE(pair(client, server, other));
  const ScriptedGuest::Seat& moving = server.seats.at(other.server.get());
  write_to_ring(moving, other.server, pattern(20'000));
  leave_unread();
  EXPECT_TRUE(eventually([&] {
    moving.outgoing().consumed.fetch_add(1);
    std::this_thread::sleep_for(1ms);
    return server_seat().end().run() == Run::kNone;
  }));
  EXPECT_TRUE(has_been_recalled());
  EXPECT_FALSE(moving.sealed());
}

TEST_F(Recall, ARunInASealedSlotIsEndedThoughNobodyAsks) {
  write_to_ring(server_seat(), connection.server, "");
  server_seat().outgoing().tail.fetch_or(channel::Tail::kSealed);
  EXPECT_TRUE(eventually([&] { return !resets_on_close(connection.server); }, 20s));
}

TEST_F(Recall, AForgedRingResetsOnlyItsConnection) {
  const Connection other = host.connect(0, 1);
  ASSERT_TRUE(pair(client, server, other));
  write_to_ring(server.seats.at(other.server.get()), other.server, "honest");
  leave_unread();
  server_seat().outgoing().tail.fetch_add(100'000);
  host.agent.depart("vm1");
  EXPECT_EQ(read_from_kernel(other.client, 6), "honest");
  char byte = 0;
  EXPECT_TRUE(recv(connection.client.get(), &byte, 1, 0) < 0 && errno == ECONNRESET);
}

TEST_F(Recall, NoForgedEndHoldsUpItsPeersDeparture) {
  leave_unread();
  server_seat().end().descriptor.store(-1);
  server_seat().end().is_borrowed.store(0xff);
  server_seat().end().run_word.store(0xff);
  EXPECT_NO_THROW(host.agent.depart("vm1"));
}

}  // namespace
}  // namespace nearwire::test
