// Hand-backs in a VM whose network is not in its usual state, and of sockets with unusual options.
#include <map>

#include "agent/repair/hand_back.hpp"
#include "base/netns.hpp"
#include "connection.hpp"
#include "streams.hpp"

namespace nearwire::sockets {
namespace {

void run(const std::string& command) {
  ASSERT_EQ(std::system(command.c_str()), 0) << command;  // NOLINT(cert-env33-c)
}

// Two namespaces and a veth pair. The test's thread stays in the one that has `ours`, which accepts.
class TwoVms : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    enter_fresh_namespace();
    theirs = base::current_netns();
    enter_fresh_namespace();
    run(fmt::format("ip link add here type veth peer there netns /proc/{}/fd/{}", getpid(), theirs.get()));
    run("ip address add 10.9.0.1/24 dev here && ip link set here up");
    const sockaddr_storage name = Endpoint::parse("10.9.0.1:7000").name(AF_INET);
    const base::Descriptor listener(socket(AF_INET, SOCK_STREAM, 0));
    ASSERT_EQ(bind(listener.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), 0);
    ASSERT_EQ(listen(listener.get(), 1), 0);
    {
      const base::NetnsVisit visit(theirs.get());
      run("ip address add 10.9.0.2/24 dev there && ip link set there up");
      peer = socket(AF_INET, SOCK_STREAM, 0);
    }
    ASSERT_EQ(connect(peer, reinterpret_cast<const sockaddr*>(&name), sizeof name), 0);
    ours = accept(listener.get(), nullptr, nullptr);
  }
  void TearDown() override {
    close(ours);
    close(peer);
  }

  static void mend() { run("ip link set here up && ip address replace 10.9.0.1/24 dev here"); }

  base::Descriptor theirs;
  int ours = -1;
  int peer = -1;
};

TEST_P(TwoVms, AnOpenConnectionGoesOn) {
  put(peer, "b");
  ASSERT_TRUE(await(ours, POLLIN));
  run(GetParam());
  hand_back(ours, "a");
  EXPECT_EQ(take(ours, 2), "ab");
  EXPECT_EQ(get_option(ours, IPPROTO_IP, IP_TRANSPARENT), 0);
  EXPECT_EQ(get_option(ours, SOL_SOCKET, SO_BINDTOIFINDEX), 0);
  mend();
  put(ours, "c");
  EXPECT_EQ(take(peer, 1), "c");
  put(peer, "d");
  EXPECT_EQ(take(ours, 1), "d");
}

TEST_P(TwoVms, TheBytesComeBeforeAReceivedFin) {
  put(peer, "b");
  shutdown(peer, SHUT_WR);
  ASSERT_TRUE(await(ours, POLLRDHUP));
  run(GetParam());
  hand_back(ours, "a");
  EXPECT_EQ(take(ours, 2), "ab");
  EXPECT_EQ(ending(ours), 0);
  mend();
  put(ours, "c");
  shutdown(ours, SHUT_WR);
  EXPECT_EQ(take(peer, 1), "c");
  EXPECT_EQ(ending(peer), 0);
}

TEST_P(TwoVms, ItsOwnFinStaysSent) {
  shutdown(ours, SHUT_WR);
  EXPECT_EQ(ending(peer), 0);
  sent_and_taken(ours);
  run(GetParam());
  hand_back(ours, "a");
  mend();
  put(peer, "b");
  shutdown(peer, SHUT_WR);
  EXPECT_EQ(take(ours, 2), "ab");
  EXPECT_EQ(ending(ours), 0);
}

TEST_P(TwoVms, TheBytesComeBeforeAReset) {
  put(peer, "b");
  reset(peer);
  ASSERT_TRUE(await(ours, 0));
  run(GetParam());
  hand_back(ours, "a");
  EXPECT_EQ(take(ours, 2), "ab");
  EXPECT_LT(ending(ours), 0);
}

INSTANTIATE_TEST_SUITE_P(
    Networks, TwoVms,
    testing::Values("ip link set lo down", "ip -4 address flush dev here", "ip link set here down",
                    "nft 'table inet own { chain in { type filter hook input priority 0; policy drop; "
                    "iifname here accept; }; }'"));

class DeadNetwork : public TwoVms {};

TEST_F(DeadNetwork, IsFoundBeforeTheSocketIsTouched) {
  put(peer, "b");
  ASSERT_TRUE(await(ours, POLLIN));
  run("ip link set lo down && ip link set here down");
  EXPECT_THROW(hand_back(ours, "a"), std::system_error);
  mend();
  put(peer, "c");
  EXPECT_EQ(take(ours, 2), "bc");
}

// Every option that the kernel will report, except the few that are measurements or change when they are
// read.
std::map<std::pair<int, int>, std::string> all_options(int socket) {
  std::map<std::pair<int, int>, std::string> found;
  for (const int level : std::array<int, 4>{SOL_SOCKET, IPPROTO_IP, IPPROTO_IPV6, IPPROTO_TCP}) {
    for (int name = 0; name < 128; ++name) {
      std::string value(64, '\0');
      auto size = static_cast<socklen_t>(value.size());
      if (getsockopt(socket, level, name, value.data(), &size) == 0) found[{level, name}] = value;
    }
  }
  for (const int name :
       {TCP_INFO, TCP_CC_INFO, TCP_MAXSEG, TCP_QUICKACK, TCP_TIMESTAMP, TCP_ZEROCOPY_RECEIVE})
    found.erase({IPPROTO_TCP, name});
  for (const int name : {SO_MEMINFO, SO_INCOMING_CPU}) found.erase({SOL_SOCKET, name});
  found.erase({IPPROTO_IP, IP_MTU});
  for (const int name : {IPV6_MTU, IPV6_PATHMTU}) found.erase({IPPROTO_IPV6, name});
  return found;
}

TEST(Options, AllSurviveAndFastOpenToo) {
  for (const Family family : kFamilies) {
    enter_fresh_namespace();
    run("echo 3 >/proc/sys/net/ipv4/tcp_fastopen");
    const Connection first(family);
    set_option(first.listener, IPPROTO_TCP, TCP_FASTOPEN, 4);
    const sockaddr_storage name = name_of(first.listener).name(family.domain);
    // The first round gets a cookie, and the second uses it.
    for (int round = 0; round < 2; ++round) {
      const base::Descriptor client(socket(family.domain, SOCK_STREAM, 0));
      const int ours = client.get();
      set_option(ours, IPPROTO_TCP, TCP_FASTOPEN_CONNECT, 1);
      set_option(ours, SOL_SOCKET, SO_RCVBUF, 150000);
      ASSERT_EQ(connect(ours, reinterpret_cast<const sockaddr*>(&name), sizeof name), 0);
      put(ours, "x");
      const base::Descriptor peer(accept(first.listener, nullptr, nullptr));
      EXPECT_EQ(take(peer.get(), 1), "x");
      if (round == 0) continue;
      ASSERT_NE(info_of(ours).tcpi_options & TCPI_OPT_SYN_DATA, 0);
      set_option(ours, SOL_SOCKET, SO_MARK, 77);
      set_option(ours, SOL_SOCKET, SO_PRIORITY, 3);
      set_option(ours, SOL_SOCKET, SO_BINDTOIFINDEX, 1);
      set_option(ours, SOL_SOCKET, SO_MAX_PACING_RATE, 1 << 30);
      set_option(ours, SOL_SOCKET, SO_ZEROCOPY, 1);
      set_option(ours, IPPROTO_IP, IP_TTL, 9);
      set_option(ours, IPPROTO_TCP, TCP_WINDOW_CLAMP, 40000);
      set_option(ours, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
      set_option(ours, IPPROTO_TCP, TCP_CONGESTION, "reno");
      const int offset = 0;  // older kernels refuse it
      setsockopt(ours, SOL_SOCKET, SO_PEEK_OFF, &offset, sizeof offset);
      auto before = all_options(ours);
      hand_back(ours, "a");
      for (const auto& [option, value] : all_options(ours))
        EXPECT_EQ(value, before[option]) << "level " << option.first << ", option " << option.second;
      put(peer.get(), "b");
      put(ours, "c");
      EXPECT_EQ(take(ours, 2), "ab");
      EXPECT_EQ(take(peer.get(), 1), "c");
    }
  }
}

}  // namespace
}  // namespace nearwire::sockets
