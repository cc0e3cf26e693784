#include "agent/fleet/check/counters.hpp"

#include <gtest/gtest.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <thread>

#include "base/netns.hpp"
#include "sockets/flow.hpp"

namespace nearwire::fleet {
namespace {

void expect_only_datagrams_to_be_strays(const sockets::Endpoint& place) {
  ASSERT_EQ(unshare(CLONE_NEWNET), 0);
  const int family = place.address.family();
  const base::Descriptor listener(socket(family, SOCK_STREAM, 0));
  const base::Descriptor client(socket(family, SOCK_STREAM, 0));
  const base::Descriptor datagrams(socket(family, SOCK_DGRAM, 0));
  ifreq loopback{{"lo"}, {}};
  loopback.ifr_flags = IFF_UP;
  ASSERT_EQ(ioctl(client.get(), SIOCSIFFLAGS, &loopback), 0);
  const base::Descriptor netns = base::current_netns();
  TrafficCounters counters(netns.get());
  const TrafficCounters::Connections before = counters.connections();
  EXPECT_FALSE(counters.show_strays());

  const sockaddr_storage storage = place.name(family);
  const auto* name = reinterpret_cast<const sockaddr*>(&storage);
  ASSERT_EQ(bind(listener.get(), name, sizeof storage), 0);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  ASSERT_EQ(connect(client.get(), name, sizeof storage), 0);
  EXPECT_NE(counters.connections(), before);
  EXPECT_FALSE(counters.show_strays());

  ASSERT_EQ(bind(datagrams.get(), name, sizeof storage), 0);
  char byte = 0;
  ASSERT_EQ(sendto(datagrams.get(), &byte, 1, 0, name, sizeof storage), 1);
  ASSERT_EQ(recv(datagrams.get(), &byte, 1, 0), 1);
  EXPECT_TRUE(counters.show_strays());
}

TEST(TrafficCounters, ShowPacketsThatNoConnectionTakes) {
  for (const char* place : {"127.0.0.1:7000", "[::1]:7000"})
    std::thread(expect_only_datagrams_to_be_strays, sockets::Endpoint::parse(place)).join();
}

}  // namespace
}  // namespace nearwire::fleet
