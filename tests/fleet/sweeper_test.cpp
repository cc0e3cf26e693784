// Sweeps of real sockets, in namespaces of the test's own.
#include "agent/fleet/sweeper.hpp"

#include <linux/filter.h>

#include <deque>

#include "../sockets/connection.hpp"
#include "agent/fleet/transport.hpp"
#include "agent/repair/hand_back.hpp"
#include "base/netns.hpp"

namespace nearwire::fleet {
namespace {

void deafen(int socket) {
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop};
  ASSERT_EQ(setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
}

class Sweeps : public testing::Test {
 protected:
  void add(const std::string& name, size_t count, const sockets::Family& family = sockets::kFamilies[0]) {
    sockets::enter_fresh_namespace();
    for (size_t made = 0; made < count; ++made) connections_.emplace_back(family);
    sweeper.add(name, 0, open_territory(base::current_netns().get()));
  }

  asio::io_context loop;
  std::map<std::string, std::function<Ruling()>> rulings;
  Sweeper sweeper{loop, [this](const std::string& vm, const Key&) { return rulings.at(vm)(); }};

 private:
  std::deque<sockets::Connection> connections_;
};

TEST_F(Sweeps, NoResetWaitsForAnotherVmsChallenges) {
  rulings["idle"] = [] { return Ruling{.challenge_before = Time::max()}; };
  rulings["partner"] = [] { return Ruling{.reset_before = Time::max()}; };
  add("idle", 200);
  add("partner", 1);
  std::this_thread::sleep_for(50ms);  // so that both are due
  while (sweeper.sockets_reset() == 0) ASSERT_EQ(loop.run_one(), 1);
  EXPECT_EQ(sweeper.sockets_challenged(), 0);
  while (sweeper.sockets_challenged() < 400) ASSERT_EQ(loop.run_one(), 1);
}

TEST_F(Sweeps, APartitionThatResetNothingCostsNoChallenge) {
  add("idle", 200);
  std::this_thread::sleep_for(1s);  // as long as a partition
  rulings["idle"] = [healed = steady_now()] { return Ruling{.parted_before = healed}; };
  loop.run();
  EXPECT_EQ(sweeper.sockets_challenged(), 0);
}

// The kernel keeps a stub of it, with no times.
TEST_F(Sweeps, AClosedConnectionIsNoSignOfLife) {
  add("partner", 1);
  sockets::Connection half_closed(sockets::kFamilies[0]);
  close(std::exchange(half_closed.client, -1));
  std::this_thread::sleep_for(300ms);
  rulings["partner"] = [] { return Ruling{.reset_before = steady_now() - 100ms, .presumed = true}; };
  loop.run_one();
  EXPECT_GT(sweeper.sockets_reset(), 0);
}

TEST_F(Sweeps, SocketsHeardSinceADeathAreResetLaterUnlessANextOwnerIsAnnounced) {
  const Time died = steady_now() - 1s;
  Ruling ruling{.reset_before = died};
  rulings["partner"] = [&] { return ruling; };
  for (const bool announced : {true, false}) {
    add("partner", 1);
    ruling.final_at = steady_now() + 1s;  // after a new VM's second look
    ASSERT_EQ(loop.run_one(), 1);
    EXPECT_EQ(sweeper.sockets_reset(), 0);
    const sockets::Connection later(sockets::kFamilies[0]);
    if (announced) ruling.final_at = kNever;
    loop.run();
    loop.restart();
    EXPECT_EQ(sweeper.sockets_reset() > 0, !announced);
    EXPECT_EQ(write(later.client, "x", 1), 1);
  }
}

TEST_F(Sweeps, ASocketThatOneListingMissesIsFoundByTheNext) {
  add("partner", 0);
  loop.run();
  loop.restart();
  rulings["partner"] = [] { return Ruling{.reset_before = Time::max()}; };
  sweeper.suspect({{0, sockets::Address::parse("127.0.0.1")}});
  ASSERT_EQ(loop.run_one(), 1);
  const sockets::Connection late(sockets::kFamilies[0]);
  loop.run();
  EXPECT_GT(sweeper.sockets_reset(), 0);
}

TEST_F(Sweeps, ASocketThatAFinalRulingsListingMissesIsFoundByTheNext) {
  Ruling ruling{.reset_before = steady_now() - 1s};
  rulings["partner"] = [&] { return ruling; };
  add("partner", 1);
  ruling.final_at = steady_now() + 1s;  // after a new VM's second look
  while (sweeper.sockets_reset() == 0) ASSERT_EQ(loop.run_one(), 1);
  const auto before = sweeper.sockets_reset();
  const sockets::Connection late(sockets::kFamilies[0]);
  ruling.reset_before = Time::max();
  loop.run();
  EXPECT_GT(sweeper.sockets_reset(), before);
}

TEST_F(Sweeps, ARebuiltSocketsUrgentByteIsNoSignOfLife) {
  for (const int shut_ends : {0, 1, 2, 3}) {
    add("partner", 0);
    const sockets::Connection connection(sockets::kFamilies[0]);
    ASSERT_EQ(send(connection.client, "b!", 2, MSG_OOB), 2);
    if ((shut_ends & 1) != 0) shutdown(connection.client, SHUT_WR);
    if (shut_ends == 2) shutdown(connection.server, SHUT_WR);
    std::this_thread::sleep_for(100ms);
    deafen(connection.client);
    if (shut_ends == 3) shutdown(connection.server, SHUT_WR);
    std::this_thread::sleep_for(100ms);
    rulings["partner"] = [silent = steady_now() - 50ms] {
      return Ruling{.reset_before = silent, .presumed = true};
    };
    sockets::hand_back(connection.server, "a");
    const auto before = sweeper.sockets_reset();
    for (const Time limit = steady_now() + 3s; sweeper.sockets_reset() == before && steady_now() < limit;)
      loop.run_one();
    EXPECT_GT(sweeper.sockets_reset(), before) << shut_ends;
    loop.restart();
  }
}

TEST_F(Sweeps, APeerThatSentItsBytesAndItsFinInOneSegmentHasBeenHeard) {
  rulings["partner"] = [silent = steady_now() - 1s] {
    return Ruling{.reset_before = silent, .presumed = true};
  };
  add("partner", 0);
  sockets::Connection connection(sockets::kFamilies[0]);
  ASSERT_EQ(send(connection.server, "a", 1, MSG_MORE), 1);
  close(std::exchange(connection.server, -1));
  std::this_thread::sleep_for(300ms);
  ASSERT_EQ(loop.run_one(), 1);
  EXPECT_EQ(sweeper.sockets_reset(), 0);
}

TEST_F(Sweeps, APeerIsAskedAtOnceIfItsLastWordsCameBeforeTheDoubt) {
  add("partner", 1);
  std::this_thread::sleep_for(100ms);
  Ruling ruling{.reset_before = steady_now() - 50ms, .pending = true, .presumed = true};
  rulings["partner"] = [&] { return ruling; };
  loop.run_one();
  ruling.pending = false;
  loop.run_for(300ms);
  EXPECT_EQ(sweeper.sockets_reset(), 0);
}

TEST_F(Sweeps, APeerThatIsPresumedLostKeepsItsConnectionsByAnswering) {
  Time doubted{};
  bool judged = false;
  std::set<std::string> asked;
  for (const sockets::Family& family : sockets::kFamilies) {
    const std::string name = std::to_string(rulings.size());
    add(name, 10, family);
    rulings[name] = [&, name] {
      asked.insert(name);
      return Ruling{.reset_before = doubted, .pending = !judged, .presumed = true};
    };
  }
  std::this_thread::sleep_for(500ms);
  doubted = steady_now() - 100ms;
  while (asked.size() < rulings.size()) ASSERT_EQ(loop.run_one(), 1);
  judged = true;
  loop.run_for(300ms);
  EXPECT_EQ(sweeper.sockets_reset(), 0);
}

}  // namespace
}  // namespace nearwire::fleet
