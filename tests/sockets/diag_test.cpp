#include "sockets/diag.hpp"

#include <sys/stat.h>

#include "connection.hpp"

namespace nearwire::sockets {
namespace {

uint64_t cookie_of(int socket) {
  uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  EXPECT_EQ(getsockopt(socket, SOL_SOCKET, SO_COOKIE, &cookie, &size), 0);
  return cookie;
}

Flow servers_flow(const Connection& connection) {
  return {name_of(connection.server), name_of(connection.client)};
}

class DiagTest : public testing::TestWithParam<Family> {
  void SetUp() override { enter_fresh_namespace(); }
};

TEST_P(DiagTest, FindsOneEndByFlowAndCookie) {
  const Connection connection(GetParam());
  Diag diag;
  const Flow flow = servers_flow(connection);
  const auto found = diag.find(flow, cookie_of(connection.server));
  ASSERT_TRUE(found);
  struct stat inode {};
  fstat(connection.server, &inode);
  EXPECT_EQ(found->inode, inode.st_ino);
  EXPECT_EQ(found->state, State::kEstablished);
  EXPECT_FALSE(diag.find(flow, cookie_of(connection.client)));
  EXPECT_EQ(diag.find(flow.reversed())->cookie, cookie_of(connection.client));
  EXPECT_FALSE(diag.find({flow.local, {flow.remote.address, 1}}));
}

TEST_P(DiagTest, ListsBothEndsWithTheirCounters) {
  const Connection connection(GetParam());
  ASSERT_EQ(write(connection.client, "abc", 3), 3);
  const auto sockets = Diag().list(true);
  ASSERT_EQ(sockets.size(), 2);
  EXPECT_EQ(sockets[0].flow, sockets[1].flow.reversed());
  EXPECT_EQ(sockets[0].info.tcpi_bytes_sent + sockets[1].info.tcpi_bytes_sent, 3);
}

TEST_P(DiagTest, ListsOnlyTheConnectionsOfGivenPeers) {
  const Connection connection(GetParam());
  const Address peer = Address::parse(GetParam().address);
  std::vector<Address> peers{Address::parse("127.0.0.2"), Address::parse("::2")};
  EXPECT_TRUE(Diag().list(false, peers).empty());
  for (size_t place = 0; place <= peers.size(); ++place) {
    auto more = peers;
    more.insert(more.begin() + static_cast<int>(place), peer);
    EXPECT_EQ(Diag().list(false, more).size(), 2);
  }
}

TEST_P(DiagTest, ADestroyedSocketGivesItsBytesAndThenAnError) {
  const Connection connection(GetParam());
  ASSERT_EQ(write(connection.client, "abc", 3), 3);
  Diag diag;
  const TcpSocket server = diag.find(servers_flow(connection)).value();
  EXPECT_TRUE(diag.destroy(server));
  EXPECT_FALSE(diag.destroy(server));
  char bytes[8];
  EXPECT_EQ(read(connection.server, bytes, sizeof bytes), 3);
  EXPECT_EQ(read(connection.server, bytes, sizeof bytes), -1);
  EXPECT_EQ(errno, ECONNABORTED);
}

INSTANTIATE_TEST_SUITE_P(Families, DiagTest, testing::ValuesIn(kFamilies));

TEST(Endpoint, ParsesWhatItPrintsAndRefusesTheRest) {
  for (const char* text : {"10.0.0.1:80", "[fd00::1]:65535"}) EXPECT_EQ(Endpoint::parse(text).text(), text);
  for (const char* text : {"", "80", "10.0.0.1", "10.0.0.1:", "10.0.0.1:65536", "fd00::1:80", "[:1", "a:1"}) {
    EXPECT_THROW(Endpoint::parse(text), std::invalid_argument) << text;
  }
}

}  // namespace
}  // namespace nearwire::sockets
