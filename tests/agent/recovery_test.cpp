// What a worker does with a channel that it cannot adopt, and with its predecessor's records.
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "agent/local/orphans.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "two_guests.hpp"

namespace nearwire::test {
namespace {

using wire::Mailbox;

class Recovery : public TwoGuests {
 protected:
  void SetUp() override { pair_and_begin_to_seal(); }

  // As if the worker were to die just as it starts to seal the channel.
  void pair_and_begin_to_seal() {
    ASSERT_TRUE(pair(client, server, connection));
    client_seat().channel->grants.unfinished.store(channel::Grants::kEnding);
  }

  void expect_recovered() {
    EXPECT_TRUE(client_seat().sealed() && server_seat().sealed());
    EXPECT_EQ(client_seat().channel->header.state.load(), channel::Header::kSealed);
    EXPECT_TRUE(client.has_notice(Mailbox::kHungUp) && client.bell_rang());
    client.call();
    server.call();
    pair_and_begin_to_seal();
  }

  std::filesystem::path folder = host.lab.agent_folder(lab::Host{0});
};

TEST_F(Recovery, FromAKill) {
  leave_unread();
  client.mailbox->totals[0].ring_bytes.store(10);
  EXPECT_EQ(host.total("shm_bytes"), 10);
  client.mailbox->totals[0].ring_bytes.store(15);
  host.replace_worker(SIGKILL);
  EXPECT_TRUE(has_been_recalled());
  expect_recovered();
  EXPECT_EQ(host.total("shm_bytes"), 15);
}

TEST_F(Recovery, FromAPause) {
  host.replace_worker(SIGSTOP);
  expect_recovered();
}

TEST_F(Recovery, FromAHang) {
  // A tracer stops the worker's main thread without the supervisor's being told.
  const pid_t worker = host.agent.status().at("worker_pid");
  ASSERT_EQ(ptrace(PTRACE_SEIZE, worker, 0, 0), 0);
  ASSERT_EQ(ptrace(PTRACE_INTERRUPT, worker, 0, 0), 0);
  for (int status = 0; !WIFSIGNALED(status);) ASSERT_EQ(waitpid(worker, &status, __WALL), worker);
  EXPECT_EQ(host.agent.status().at("restarts"), 1);
  expect_recovered();
}

TEST_F(Recovery, WakesASleeperWhoseWakerWasKilled) {
  channel::Ring& ring = client_seat().incoming();
  auto sleeper = sleep_on(ring);
  ring.sleeping.store(0);
  client_seat().channel->header.state.store(channel::Header::kSealed);
  host.replace_worker(SIGKILL);
  EXPECT_TRUE(sleeper.get());
}

TEST_F(Recovery, FromAnEmptiedFolder) {
  const pid_t worker = host.agent.status().at("worker_pid");
  for (const auto& entry : std::filesystem::directory_iterator(folder)) remove_all(entry);
  kill(worker, SIGKILL);
  ASSERT_TRUE(eventually([&] { return host.agent.status().at("worker_pid") != worker; }));
  EXPECT_EQ(host.total("paired_connections"), 1);
  expect_recovered();
}

TEST_F(Recovery, FromAStaleOrDamagedFolder) {
  // As an agent leaves it when it stops.
  const std::string stale = nlohmann::json{
      {"version", 1},
      {"boot", base::read_file("/proc/sys/kernel/random/boot_id")},
      {"saved", 1}}.dump();
  host.agent.depart("vm2");
  for (const std::string& content : {stale, stale.substr(0, stale.size() / 2)}) {
    std::ofstream(folder / "state.json") << content;
    host.replace_worker(SIGKILL);
    EXPECT_EQ(host.agent.status().at("vms").at(2).at("state"), "departed");
    expect_recovered();
  }
}

TEST_F(Recovery, AVmThatIsRegisteredAgainIsSweptBeforeItDeparts) {
  host.agent.remove("vm0");
  client_seat().incoming().tail.store(0);  // as if an agent that has been forgotten had left it open
  host.agent.add(host.spec(0));
  host.agent.depart("vm0");
  EXPECT_TRUE(client_seat().sealed());
}

TEST_F(Recovery, SoIsOneThatIsSaidToArriveButWasHereBeforeTheAgent) {
  host.agent.remove("vm0");
  host.replace_worker(SIGKILL);
  client_seat().incoming().tail.store(0);
  host.agent.arrive(host.spec(0));
  host.agent.depart("vm0");
  EXPECT_TRUE(client_seat().sealed());
}

TEST_F(Recovery, ASweepWakesAGuestThatHasNoSession) {
  host.agent.remove("vm0");
  ASSERT_TRUE(eventually([&] { return client.bell_rang(); }));
  client.mailbox->notices.store(0);
  host.agent.add(host.spec(0));
  EXPECT_TRUE(eventually([&] { return client.has_notice(Mailbox::kHungUp) && client.bell_rang(); }));
}

TEST_F(Recovery, AChannelOfAnotherLayoutStopsADeparture) {
  const agent::ChannelName name{channel::kLayoutVersion + 1, 1, {getpid(), getpid()}, {}, 0};
  const base::Descriptor memfd(memfd_create(name.text().c_str(), MFD_CLOEXEC));
  auto foreign = agent::map_file<channel::Channel>(memfd.get());
  host.replace_worker(SIGKILL);
  EXPECT_THROW(host.agent.depart("vm0"), std::runtime_error);
  foreign.reset();
  EXPECT_NO_THROW(host.agent.depart("vm0"));
}

TEST_F(Recovery, ALeaseThatThisAgentHasNotSignedCannotAimARecall) {
  const agent::ChannelName name{channel::kLayoutVersion, 1, {getpid(), getpid()}, {}, 0};
  const auto memory = agent::map_file<channel::Channel>(agent::make_channel_memfd(name).get());
  memory->header.block_limit.store(1);
  memory->free_chunks[0].store(1);
  const ScriptedGuest::Seat forged{memory.get(), {}};
  const Connection other = host.connect(0, 2);
  write_to_ring(forged, other.client, "forged");
  forged.end().descriptor.store(other.client.get());
  forged.end().cookie = ScriptedGuest::offer_of(other.client).cookie;
  host.replace_worker(SIGKILL);
  host.agent.depart("vm0");
  EXPECT_TRUE(forged.sealed());
  EXPECT_EQ(read_from_kernel(other.server, 0), "");
}

TEST_F(Recovery, OneThatItsOwnAgentHasSealedDoesNot) {
  const agent::ChannelName name{channel::kLayoutVersion - 1, 1, {getpid(), getpid()}, {}, 0};
  const base::Descriptor memfd(memfd_create(name.text().c_str(), MFD_CLOEXEC));
  const auto foreign = agent::map_file<channel::Channel>(memfd.get());
  agent::mark_sealed("/proc/self/fd/" + std::to_string(memfd.get()));
  host.replace_worker(SIGKILL);
  EXPECT_NO_THROW(host.agent.depart("vm0"));
}

TEST_F(Recovery, FromAHandBackThatRelease050LeftUnfinished) {
  create_directory(folder / "live/hand-backs");
  std::ofstream(folder / "live/hand-backs/v3-1-1") << "the note";
  host.replace_worker(SIGKILL);
  expect_recovered();
}

TEST_F(Recovery, AChannelThatIsLeftToAChildInTheMiddleOfASweepIsFound) {
  const agent::ChannelName name{channel::kLayoutVersion, 1, {getpid(), getpid()}, {}, 0};
  auto memory = agent::map_file<channel::Channel>(agent::make_channel_memfd(name).get());
  asio::io_context loop;
  const agent::Errands closings(loop);
  const agent::LeaseSigner signer(agent::LeaseSigner::make_key());
  const agent::Residents before_fork(agent::locate(getpid())->netns, agent::ProcessListing());
  const agent::Survey stale = survey(before_fork, 0, closings);
  const pid_t child = fork();
  while (child == 0) pause();
  memory.reset();

  EXPECT_NE(seal_orphans(stale, {}, signer), agent::Sealed::kAll);
  EXPECT_TRUE(std::ranges::any_of(survey(before_fork, 0, closings).guests, [&](const auto& guest) {
    return guest.task == child &&
           std::ranges::count(guest.channels, name.id, [](auto& each) { return each.name.id; }) == 1;
  }));
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

TEST(Survey, IsNotWholeIfItRanOutOfFiles) {
  const pid_t child = fork();  // whose limit is nobody else's
  if (child == 0) {
    base::check(unshare(CLONE_NEWNET), "cannot make a namespace");
    asio::io_context loop;
    const agent::Errands closings(loop);
    const agent::Residents residents(agent::locate(getpid())->netns, agent::ProcessListing());
    // UBSan needs two files the first time that it checks a type, so it must meet the survey's types now.
    if (!survey(residents, 0, closings).is_whole) _exit(2);
    const agent::ChannelName name{channel::kLayoutVersion, 1, {getpid(), getpid()}, {}, 0};
    const auto memory = agent::map_file<channel::Channel>(agent::make_channel_memfd(name).get());
    // With one file to spare it can open a process's folder, and nothing in it.
    const rlim_t lowest_free = base::Descriptor(dup(STDERR_FILENO)).get();
    const rlimit limit{lowest_free + 1, lowest_free + 1};
    base::check(setrlimit(RLIMIT_NOFILE, &limit), "cannot lower the limit");
    const agent::Survey found = survey(residents, 0, closings);
    _exit(memory && found.guests.empty() && !found.is_whole ? 0 : 1);
  }
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

TEST_F(Recovery, AdjustmentsSurvive) {
  host.agent.call("drain");
  host.agent.call("budget", {{"bytes", 1 << 20}});
  host.replace_worker(SIGKILL);
  EXPECT_EQ(host.agent.status().at("drained"), true);
  EXPECT_EQ(host.agent.status().at("budget_bytes"), 1 << 20);
}

}  // namespace
}  // namespace nearwire::test
