// Sweeps of real sockets, in namespaces of the test's own.
#include <fcntl.h>
#include <linux/filter.h>
#include <sys/resource.h>

#include <algorithm>
#include <deque>
#include <sstream>
#include <thread>

#include "../sockets/connection.hpp"
#include "agent/fleet/check/territory.hpp"
#include "agent/fleet/transport.hpp"
#include "base/files.hpp"
#include "base/netns.hpp"
#include "protocol/wire/crash_mark.hpp"
#include "sockets/namespaces.hpp"
#include "sockets/options.hpp"

namespace nearwire::fleet {
namespace {

const Address kLoopback = Address::parse("127.0.0.1");

void deafen(int socket) {
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop};
  ASSERT_EQ(setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
}

Ruling lost_since(Time time) {
  return {.presumption = Presumption::kLost, .doubted_from = time};
}

Ruling dead_since(Time time) {
  return {.reset_before = time, .vacant_since = time};
}

bool has_crash_mark() {
  return base::read_file(wire::kCrashMarkFile).find(wire::kCrashMarkCounter) != std::string::npos;
}

// One VM, whose sweeps the test runs one at a time.
class Sweeps : public testing::Test {
 protected:
  // The peers share the VM's address, so it answers no pings unless a test is about them.
  void start_vm(size_t count, const sockets::Family& family = sockets::kFamilies[0],
                bool answers_pings = false) {
    sockets::enter_fresh_namespace();
    if (!answers_pings) {
      base::write_file("/proc/sys/net/ipv4/icmp_echo_ignore_all", "1");
      base::write_file("/proc/sys/net/ipv6/icmp/echo_ignore_all", "1");
    }
    connections.clear();
    for (size_t made = 0; made < count; ++made) connections.emplace_back(family);
    territory_.emplace(std::make_shared<Translator>(base::current_netns().get()));
    planner = {};
    planner.suspect_all(steady_now());
    reset = challenged = 0;
  }

  // Waits for the next sweep. False if none is due by `limit`.
  bool sweep(Time limit = kForever) {
    const Time due = planner.next_sweep();
    if (due >= limit) return false;
    std::this_thread::sleep_for(due - steady_now());
    const SweepPlanner::SweepScope scope = planner.due(steady_now());
    const SocketListing listing = territory_->list(scope, {});
    const SweepOrders orders = planner.sweep(
        scope, listing, [&](const Address&, Time) { return ruling; }, steady_now());
    reset += territory_->carry_out(orders);
    challenged += orders.challenges.size();
    lag = listing.lag;
    return true;
  }

  void sweep_for(Time span) {
    for (const Time limit = steady_now() + span; sweep(limit);) {
    }
  }

  // Only the waits that the planner asks for count, and not the time that a busy machine adds.
  void sweep_for_waits_of(Time span) {
    while ((span -= std::max(planner.next_sweep() - steady_now(), 1ms)) > 0ms) sweep();
  }

  Territory& territory() { return territory_.value(); }

  Ruling ruling;
  SweepPlanner planner;
  std::deque<sockets::Connection> connections;
  size_t reset = 0;
  size_t challenged = 0;
  Time lag{};  // of the last listing

 private:
  std::optional<Territory> territory_;
};

TEST_F(Sweeps, APartitionThatResetNothingCostsNoChallenge) {
  start_vm(200);
  std::this_thread::sleep_for(1s);  // as long as a partition
  ruling = {.parted_before = steady_now()};
  sweep_for(5s);
  EXPECT_EQ(challenged, 0);
}

TEST_F(Sweeps, ChallengesEndOnceTheLivingPeerHasAnswered) {
  start_vm(20);
  std::this_thread::sleep_for(100ms);
  ruling = {.challenge_before = steady_now() - 50ms};
  sweep_for(5s);
  EXPECT_EQ(planner.next_sweep(), kForever);
  EXPECT_GE(challenged, 40);
  EXPECT_EQ(reset, 0);
}

// The kernel keeps a stub of it, with no times.
TEST_F(Sweeps, AClosedConnectionIsNoSignOfLife) {
  start_vm(2);
  close(std::exchange(connections[1].client, -1));
  std::this_thread::sleep_for(300ms);
  for (const int socket : {connections[0].client, connections[0].server, connections[1].server})
    deafen(socket);
  ruling = lost_since(steady_now() - 100ms);
  sweep_for(1s);
  EXPECT_GT(reset, 0);
  EXPECT_TRUE(has_crash_mark());
}

TEST_F(Sweeps, ACrashedVmLosesItsConnectionsToOthersAndNoOther) {
  const sockets::Family far{AF_INET, "192.0.2.1"};
  start_vm(0);
  ASSERT_EQ(system("ip address add 192.0.2.1/32 dev lo && ip address add 192.0.2.2/32 dev lo && "  // NOLINT
                   "ip route replace local 192.0.2.1 dev lo src 192.0.2.2"),
            0);
  const sockets::Connection held(far);
  const sockets::Connection inside(sockets::kFamilies[0]);
  territory().silence();
  EXPECT_EQ(send(held.server, "x", 1, MSG_NOSIGNAL), -1);
  EXPECT_EQ(send(inside.server, "x", 1, MSG_NOSIGNAL), 1);
}

// A look at the carrier can wait seconds for a lock, so it must be left out while packets leave.
TEST_F(Sweeps, AVmCountsAsUnpluggedOnlyOnceItsQuestionsHaveNotLeft) {
  start_vm(0);
  base::write_file("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1");
  ASSERT_EQ(system("ip link add own up type veth peer name far && ip link set far up && "  // NOLINT
                   "ip address add 192.0.2.1/24 dev own"),
            0);
  const auto is_unplugged = [&] {
    return territory().list({.everything = true, .peers = {}}, {}).is_unplugged();
  };
  SweepOrders ping;
  ping.pings.push_back(Address::parse("192.0.2.2"));
  territory().carry_out(ping);
  while (sockets::packets_sent(base::current_netns().get()).at("own") == 0) std::this_thread::sleep_for(10ms);
  ASSERT_EQ(system("ip link set far down"), 0);  // NOLINT
  EXPECT_FALSE(is_unplugged());
  territory().carry_out(ping);
  EXPECT_TRUE(is_unplugged());
}

TEST_F(Sweeps, AfterADeathOnlyTheConnectionsThatStaySilentAreReset) {
  for (const bool answers_pings : {true, false}) {
    start_vm(20, sockets::kFamilies[0], answers_pings);
    for (const int socket : {connections[0].client, connections[0].server}) deafen(socket);
    std::this_thread::sleep_for(100ms);
    ruling = dead_since(steady_now());
    sweep_for_waits_of(3s);
    EXPECT_GT(reset, 0);
    EXPECT_TRUE(has_crash_mark());
    for (const sockets::Connection& connection : connections)
      EXPECT_EQ(send(connection.client, "x", 1, MSG_NOSIGNAL), &connection == &connections.front() ? -1 : 1);
  }
}

// The first of two idle sockets answers its question. The next sweep comes late, and its listing is slow.
TEST(SweepPlanners, AnAnswerCountsThoughTheSweepThatFindsItIsLate) {
  constexpr Time kDeath = 1h;
  for (const bool is_answered : {true, false}) {
    SweepPlanner planner;
    const auto sweep = [&](Time began, Time lag, Time first_heard) {
      SocketListing listing{.began = began, .lag = lag, .sockets = {}, .ping_answers = {}};
      for (const Time heard : {first_heard, kDeath - 1min})
        listing.sockets.push_back(
            {.flow = {}, .cookie = listing.sockets.size() + 1, .peer = kLoopback, .heard = heard - lag});
      const auto consult = [&](const Address&, Time) { return dead_since(kDeath); };
      return planner.sweep({.everything = true, .peers = {}}, listing, consult, began + lag).resets.size();
    };
    EXPECT_EQ(sweep(kDeath + 50ms, 0ms, kDeath - 1min), 0);
    EXPECT_EQ(sweep(kDeath + 500ms, 300ms, is_answered ? kDeath + 50ms : kDeath - 1min), is_answered ? 0 : 2);
  }
}

TEST(SweepPlanners, AStandstillInsideAListingLeavesAReturningLinkItsTime) {
  constexpr Time kMissing = 1h;
  SweepPlanner planner;
  Time now = kMissing;
  const auto sweep = [&](Time lag, bool is_unplugged) {
    SocketListing listing{.began = now + kTick, .lag = lag, .sockets = {}, .ping_answers = {}};
    listing.sockets.push_back({.flow = {}, .cookie = 1, .peer = kLoopback, .heard = kMissing - 1min});
    listing.is_unplugged = [=] { return is_unplugged; };
    const auto consult = [&](const Address&, Time) {
      return Ruling{.presumption = Presumption::kLost, .doubted_from = kMissing, .rests_on_asking = true};
    };
    now = listing.began + lag;
    return planner.sweep({.everything = true, .peers = {}}, listing, consult, now).resets.size();
  };
  ASSERT_EQ(sweep(0ms, true), 0);
  ASSERT_EQ(sweep(kReconnecting, false), 0);
  const Time resumed = now;
  while (sweep(0ms, false) == 0) ASSERT_LT(now, resumed + kErrorDue);
  EXPECT_GE(now, resumed + kAskingThroughACut);
}

TEST_F(Sweeps, AfterADeathAFinishedSocketIsResetOnlyOnceItIsWrittenTo) {
  start_vm(1);
  const sockets::Connection& connection = connections[0];
  ASSERT_EQ(write(connection.server, "result", 6), 6);
  shutdown(connection.server, SHUT_WR);
  std::this_thread::sleep_for(300ms);
  deafen(connection.client);
  deafen(connection.server);
  ruling = dead_since(steady_now());
  sweep_for(1500ms);
  EXPECT_EQ(sockets::get_option(connection.client, SOL_SOCKET, SO_ERROR), 0);
  ASSERT_EQ(write(connection.client, "x", 1), 1);
  sweep_for(3s);
  EXPECT_EQ(sockets::get_option(connection.client, SOL_SOCKET, SO_ERROR), ECONNABORTED);
}

TEST(SocketTables, SoManyResetsThatTheyAreSharedOutMissNoSocket) {
  constexpr size_t kConnections = 4500;
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  limit.rlim_cur = limit.rlim_max;
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  sockets::enter_fresh_namespace();
  std::deque<sockets::Connection> connections;
  for (size_t made = 0; made < kConnections; ++made) {
    const sockets::Connection& connection = connections.emplace_back(sockets::kFamilies[0]);
    deafen(connection.client);
    deafen(connection.server);
  }
  const base::Descriptor netns = base::current_netns();
  SocketTable table(netns.get());
  const std::vector<ListedSocket> listed = table.list({}, steady_now());
  std::vector<const ListedSocket*> all(listed.size());
  std::ranges::transform(listed, all.begin(), [](const ListedSocket& socket) { return &socket; });
  EXPECT_EQ(table.reset(all), 2 * kConnections);
  EXPECT_TRUE(table.flows().empty());
}

TEST_F(Sweeps, AWaitingConnectIsResetOnlyIfItBeganBeforeTheDeath) {
  for (const bool before : {true, false}) {
    start_vm(1);
    const int listener = connections[0].listener;
    deafen(listener);
    const sockaddr_storage name = sockets::name_of(listener).name(AF_INET);
    const base::Descriptor caller(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
    const Time earlier = steady_now() - 10s;
    ASSERT_EQ(connect(caller.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), -1);
    ruling = lost_since(kForever);
    ruling.vacant_since = ruling.last_call = before ? steady_now() + 50ms : earlier;
    while (reset == 0) ASSERT_TRUE(sweep());
    EXPECT_EQ(sockets::get_option(caller.get(), SOL_SOCKET, SO_ERROR) != 0, before);
  }
}

TEST_F(Sweeps, ASocketThatOneListingMissesIsFoundByTheNext) {
  start_vm(0);
  sweep_for(5s);
  planner.suspect(kLoopback, steady_now());
  ASSERT_TRUE(sweep());
  const sockets::Connection late(sockets::kFamilies[0]);
  for (const int socket : {late.client, late.server}) deafen(socket);
  ruling = dead_since(steady_now() + 100ms);
  sweep_for(5s);
  EXPECT_GT(reset, 0);
}

TEST_F(Sweeps, ASocketThatALostPeersListingMissesIsFoundByTheNext) {
  start_vm(1);
  ruling = lost_since(kForever);
  while (reset == 0) ASSERT_TRUE(sweep());
  const size_t before = reset;
  const sockets::Connection late(sockets::kFamilies[0]);
  sweep_for(5s);
  EXPECT_GT(reset, before);
}

TEST_F(Sweeps, APeerThatSentItsBytesAndItsFinInOneSegmentHasBeenHeard) {
  ruling = lost_since(steady_now() - 1s);
  start_vm(1);
  ASSERT_EQ(send(connections[0].server, "a", 1, MSG_MORE), 1);
  close(std::exchange(connections[0].server, -1));
  std::this_thread::sleep_for(300ms);
  deafen(connections[0].client);
  sweep_for(500ms);
  EXPECT_EQ(reset, 0);
}

TEST_F(Sweeps, APeerThatIsPresumedLostKeepsItsConnectionsByAnsweringAQuestion) {
  for (const sockets::Family& family : sockets::kFamilies) {
    start_vm(10, family);
    std::this_thread::sleep_for(100ms);
    ruling = lost_since(steady_now() - 50ms);
    sweep_for(400ms);
    EXPECT_EQ(reset, 0);
  }
}

TEST_F(Sweeps, OrByAnsweringAPing) {
  for (const sockets::Family& family : sockets::kFamilies) {
    for (const bool answers : {true, false}) {
      start_vm(1, family, answers);
      deafen(connections[0].client);
      deafen(connections[0].server);
      std::this_thread::sleep_for(100ms);
      ruling = lost_since(steady_now() - 50ms);
      // They are counted, since a time in which this thread stands still does not count against the peer.
      // Nor does a sweep whose listing was slow.
      Time waited{};  // by the planner's own choice, before the reset
      for (int count = 0; count < 4 && reset == 0;) {
        const Time wait = std::max(planner.next_sweep() - steady_now(), Time{});
        if (!sweep()) break;
        if (!answers && lag >= 40ms) continue;
        ++count;
        waited += wait;
      }
      EXPECT_EQ(reset == 0, answers);
      EXPECT_TRUE(answers || waited < 400ms);
    }
  }
}

TEST(Ipvs, ItsTableGivesEachConnectionsBackend) {
  std::istringstream table(
      "Pro FromIP   FPrt ToIP     TPrt DestIP   DPrt State       Expires PEName PEData\n"
      "TCP 0A000102 B0E2 0A600001 1B5B 0A000202 1F90 ESTABLISHED     899\n"
      "TCP 0A000102 0000 0A600001 1B5B 0A000202 1F90 ASSURED         300\n"
      "UDP 0A000102 B0E3 0A60000A 0035 0A000203 0035 UDP             299\n"
      "TCP fd00:0000:0000:0000:0000:0000:0000:0001 B0E4 fd00:0096:0000:0000:0000:0000:0000:0001 0050 "
      "fd00:0000:0000:0000:0000:0000:0000:0002 0050 ESTABLISHED     899\n");
  const auto flow = [](const char* from, const char* to) {
    return sockets::Flow{Endpoint::parse(from), Endpoint::parse(to)};
  };
  const sockets::Redirections expected{
      {flow("10.0.1.2:45282", "10.96.0.1:7003"), flow("10.0.1.2:45282", "10.0.2.2:8080")},
      {flow("[fd00::1]:45284", "[fd00:96::1]:80"), flow("[fd00::1]:45284", "[fd00::2]:80")}};
  EXPECT_TRUE(sockets::parse_ipvs_connections(table) == expected);
}

// Asking all the sockets took over a second, after which each sweep found its own questions stale.
TEST(SweepPlanners, ALargeVmsOpenChallengesDoNotHoldUpTheVerdict) {
  constexpr std::chrono::microseconds kToAsk{12};
  SocketListing listing{.began = 10s, .lag = 300ms, .sockets = {}, .ping_answers = {}};
  for (uint64_t cookie = 1; cookie <= 120'000; ++cookie)
    listing.sockets.push_back({.flow = {}, .cookie = cookie, .peer = kLoopback, .heard = 1s});
  const auto consult = [](const Address&, Time) {
    return Ruling{
        .challenge_before = 2s, .presumption = Presumption::kLost, .doubted_from = 9s, .has_agent = true};
  };
  SweepPlanner planner;
  planner.suspect(kLoopback, listing.began);
  size_t reset = 0;
  while (reset == 0 && listing.began < 11s) {
    const Time now = listing.began + listing.lag;
    const SweepOrders orders = planner.sweep(planner.due(listing.began), listing, consult, now);
    const auto asked = std::ssize(orders.challenges) + std::ssize(orders.queries);
    listing.began = std::max(now + duration_cast<Time>(kToAsk * asked), planner.next_sweep());
    reset = orders.resets.size();
  }
  EXPECT_EQ(reset, listing.sockets.size());
}

TEST(Review, RepeatsNoQueryBeforeAllCouldHaveBeenAnswered) {
  constexpr size_t kSockets = 100'000;
  constexpr Time kBegan = 1000s;
  SocketListing listing{};
  for (uint64_t cookie = 1; cookie <= kSockets; ++cookie)
    listing.sockets.push_back(
        {.flow = {}, .cookie = cookie, .peer = Address::parse("10.0.0.2"), .heard = 1s});
  SweepPlanner planner;
  planner.query_all(kBegan);
  const auto queries_until = [&](Time end) {
    size_t count = 0;
    while ((listing.began = planner.next_sweep()) < end) {
      const auto consult = [](const Address&, Time) { return Ruling{.has_agent = true}; };
      count += planner.sweep(planner.due(listing.began), listing, consult, listing.began).queries.size();
    }
    return count;
  };
  EXPECT_EQ(queries_until(kBegan + 3s), kSockets);
  EXPECT_EQ(queries_until(kBegan + 6s), kSockets) << "a lost one is still repeated";
  EXPECT_EQ(queries_until(kBegan + 30s), kSockets) << "ever more slowly, since the peer may be behind";
}

}  // namespace
}  // namespace nearwire::fleet
