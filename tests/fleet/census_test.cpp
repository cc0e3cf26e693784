#include "agent/fleet/check/census.hpp"

#include <gmock/gmock.h>
#include <netinet/tcp.h>

#include <deque>
#include <functional>

#include "../sockets/connection.hpp"
#include "agent/fleet/transport.hpp"
#include "base/netns.hpp"
#include "sockets/options.hpp"

namespace nearwire::fleet {
namespace {

using testing::Contains;

// A VM that has opened enough connections to have its handshakes overheard.
class Censuses : public testing::Test {
 protected:
  void SetUp() override {
    sockets::enter_fresh_namespace();
    host_.emplace(base::current_netns().get());
    sockets::enter_fresh_namespace();
    run("ip link add own up arp off type veth peer name far && ip link set far up && "
        "ip address add 192.0.2.1/24 dev own && ip address add fd00::7/128 dev lo nodad");
    census_.emplace(std::make_shared<Translator>(base::current_netns().get()));
    for (int made = 0; made < 250; ++made) held_.emplace_back(sockets::kFamilies[0]);
    take();
    held_.emplace_back(sockets::kFamilies[0]);
    take();
  }

  static void run(const char* command) { ASSERT_EQ(system(command), 0); }  // NOLINT(cert-env33-c)

  Census::Result take(const std::function<void()>& while_it_waits = [] {}) {
    EXPECT_TRUE(census_.value().is_out_of_date());
    while_it_waits();
    return census_.value().take(host_.value(), steady_now());
  }

  static base::Descriptor dial(const Endpoint& peer, bool by_repair = false) {
    base::Descriptor made(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
    if (by_repair) sockets::set_option(made.get(), IPPROTO_TCP, TCP_REPAIR, 1);
    const sockaddr_storage name = peer.name(AF_INET);
    EXPECT_TRUE(connect(made.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0 ||
                errno == EINPROGRESS);
    return made;
  }

 private:
  std::optional<Translator> host_;
  std::optional<Census> census_;
  std::deque<sockets::Connection> held_;
};

TEST_F(Censuses, NewConnectionsNeedNoListing) {
  for (const sockets::Family family : {sockets::Family{AF_INET, "127.0.0.9"}, {AF_INET6, "fd00::7"}}) {
    const sockets::Connection connection(family);
    const Census::Result found = take();
    EXPECT_FALSE(found.is_whole);
    EXPECT_THAT(found.peers, Contains(Address::parse(family.address)));
  }
}

TEST_F(Censuses, NorDoesOneToAServiceAddress) {
  run("nft 'add table ip t; add chain ip t out { type nat hook output priority -100; };"
      "add rule ip t out ip daddr 127.0.0.50 dnat to 127.0.0.60'");
  const base::Descriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(listen(listener.get(), 1), 0);
  const base::Descriptor client = dial({Address::parse("127.0.0.50"), sockets::name_of(listener.get()).port});
  const base::Descriptor server(accept(listener.get(), nullptr, nullptr));
  const Census::Result found = take();
  EXPECT_FALSE(found.is_whole);
  EXPECT_THAT(found.peers, Contains(Address::parse("127.0.0.60")));
}

TEST_F(Censuses, AConnectionWithNoHandshakeIsFoundAmongOthers) {
  for (const bool by_repair : {false, true}) {
    const Endpoint silent = Endpoint::parse(by_repair ? "192.0.2.8:80" : "192.0.2.9:80");
    const sockets::Connection before(sockets::kFamilies[0]);
    take();
    const base::Descriptor waiting = dial(silent, by_repair);
    const sockets::Connection after(sockets::kFamilies[0]);
    EXPECT_THAT(take().peers, Contains(silent.address));
  }
}

// As many close as are restored, so the number of established ones shows nothing.
TEST_F(Censuses, SoIsOneThatIsRestoredWhileAnotherCloses) {
  const Endpoint peer = Endpoint::parse("192.0.2.8:80");
  std::optional<sockets::Connection> passing(sockets::kFamilies[0]);
  const base::Descriptor restored = dial(peer, true);
  sockets::set_option(restored.get(), IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_OFF);
  passing.reset();
  EXPECT_THAT(take().peers, Contains(peer.address));
}

TEST_F(Censuses, TheAgentsOwnProbesNeedNoListingAndHideNoRestoredSocket) {
  const sockets::Connection probed(sockets::kFamilies[0]);
  sockets::WindowProbe().ask(probed.client);
  EXPECT_FALSE(take().is_whole);

  const Endpoint peer = Endpoint::parse("192.0.2.8:80");
  std::optional<sockets::Connection> passing(sockets::kFamilies[0]);
  const base::Descriptor restored = dial(peer, true);
  const base::Descriptor unconnected(socket(AF_INET, SOCK_STREAM, 0));
  sockets::WindowProbe().ask(unconnected.get());  // which sends none
  sockets::set_option(restored.get(), IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_OFF);
  passing.reset();
  EXPECT_THAT(take().peers, Contains(peer.address));
}

// A hand-back takes the socket away for a moment, and a listener that sends cookies has none yet.
TEST_F(Censuses, SoIsOneThatAListingMisses) {
  std::optional<sockets::Connection> absent(sockets::Family{AF_INET, "127.0.0.9"});
  absent.reset();
  const base::Descriptor waiting = dial(Endpoint::parse("192.0.2.9:80"));
  const Census::Result found = take();
  EXPECT_TRUE(found.is_whole);
  EXPECT_THAT(found.peers, Contains(Address::parse("127.0.0.9")));
}

TEST_F(Censuses, SoIsOneAfterMoreHandshakesThanAreKept) {
  for (int made = 0; made < 3000; ++made) const sockets::Connection passing(sockets::kFamilies[0]);
  const sockets::Connection last({AF_INET, "127.0.0.9"});
  EXPECT_THAT(take().peers, Contains(Address::parse("127.0.0.9")));
}

TEST_F(Censuses, ACallJustBeforeAListingNeedsNoOther) {
  const base::Descriptor waiting = dial(Endpoint::parse("192.0.2.9:80"));
  std::optional<sockets::Connection> early;
  EXPECT_TRUE(take([&] { early.emplace(sockets::kFamilies[0]); }).is_whole);
  EXPECT_FALSE(take().is_whole);
}

// The host's table of translations may be older than that call.
TEST_F(Censuses, ButItsServiceAddressIsLookedUp) {
  run("nft 'add table ip t; add chain ip t out { type nat hook output priority -100; };"
      "add rule ip t out ip daddr 192.0.2.50 dnat to 192.0.2.60'");
  const base::Descriptor waiting = dial(Endpoint::parse("192.0.2.9:80"));
  base::Descriptor early;
  EXPECT_TRUE(take([&] { early = dial(Endpoint::parse("192.0.2.50:80")); }).is_whole);
  EXPECT_THAT(take().peers, Contains(Address::parse("192.0.2.60")));
}

}  // namespace
}  // namespace nearwire::fleet
