#include "sockets/sequences.hpp"

#include <deque>

#include "base/files.hpp"
#include "base/netns.hpp"
#include "connection.hpp"

namespace nearwire::sockets {
namespace {

class Proof : public testing::TestWithParam<Family> {
 protected:
  void SetUp() override {
    enter_fresh_namespace();
    netns_ = base::current_netns();
  }

  [[nodiscard]] SocketPlace place_of(int socket, uint32_t interface = 0) const {
    sockaddr_storage peer{};
    socklen_t size = sizeof peer;
    EXPECT_EQ(getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size), 0);
    return {netns_.get(), {name_of(socket), Endpoint::from(peer)}, interface};
  }

 private:
  base::Descriptor netns_;
};

TEST_P(Proof, OnlyTheEndsOfOneConnectionAgree) {
  std::deque<Connection> all;
  while (all.size() < 20) all.emplace_back(GetParam());
  for (const Connection& one : all) {
    for (const Connection& other : all)
      EXPECT_EQ(are_one_connection(place_of(one.client), place_of(other.server)), &one == &other);
  }
}

TEST_P(Proof, HoldsWhileBothWindowsAreFull) {
  const Connection connection(GetParam());
  const std::string block(65536, 'x');
  for (const int socket : {connection.client, connection.server}) {
    while (send(socket, block.data(), block.size(), MSG_DONTWAIT) > 0) {
    }
  }
  EXPECT_TRUE(are_one_connection(place_of(connection.client), place_of(connection.server)));
}

TEST_P(Proof, HoldsAfterFastOpen) {
  constexpr int kWithoutCookies = 0x607;
  base::write_file("/proc/sys/net/ipv4/tcp_fastopen", std::to_string(kWithoutCookies));
  const Connection first(GetParam());
  const sockaddr_storage name = name_of(first.listener).name(GetParam().domain);
  const base::Descriptor client(socket(GetParam().domain, SOCK_STREAM, 0));
  ASSERT_EQ(
      sendto(client.get(), "early", 5, MSG_FASTOPEN, reinterpret_cast<const sockaddr*>(&name), sizeof name),
      5);
  const base::Descriptor server(accept(first.listener, nullptr, nullptr));
  ASSERT_EQ(write(server.get(), "late", 4), 4);
  EXPECT_TRUE(are_one_connection(place_of(client.get()), place_of(server.get())));
}

TEST_P(Proof, HoldsAfterASynCookie) {
  base::write_file("/proc/sys/net/ipv4/tcp_syncookies", "2");
  const Connection connection(GetParam());
  EXPECT_TRUE(are_one_connection(place_of(connection.client), place_of(connection.server)));
}

TEST_P(Proof, AListenerOrAnotherInterfaceHasNoNumbers) {
  const Connection connection(GetParam());
  Flow flow = place_of(connection.server).flow;
  EXPECT_TRUE(read_sequences(flow, 0));
  EXPECT_FALSE(read_sequences(flow, if_nametoindex("lo")));
  ++flow.remote.port;
  EXPECT_FALSE(read_sequences(flow, 0));
}

INSTANTIATE_TEST_SUITE_P(Families, Proof, testing::ValuesIn(kFamilies));

}  // namespace
}  // namespace nearwire::sockets
