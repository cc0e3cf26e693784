#include "agent/repair/hand_back.hpp"

#include <bpf/bpf.h>
#include <linux/sockios.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/mman.h>

#include <list>
#include <random>
#include <thread>

#include "agent/repair/hand_back_service.hpp"
#include "agent/repair/repair.hpp"
#include "base/files.hpp"
#include "connection.hpp"
#include "sockets/options.hpp"
#include "streams.hpp"

namespace nearwire::sockets {
namespace {

// `ours` gets the hand-backs. It is the accepting or the connecting end, in each family.
class HandBack : public testing::TestWithParam<std::tuple<Family, bool>> {
 protected:
  static Family fresh(Family family) {
    enter_fresh_namespace();
    return family;
  }

  Connection connection{fresh(std::get<0>(GetParam()))};
  int& ours = std::get<1>(GetParam()) ? connection.server : connection.client;
  int& peer = std::get<1>(GetParam()) ? connection.client : connection.server;
};

TEST_P(HandBack, BytesComeBeforeTheQueueAndPositionsReturn) {
  put(ours, "12345");
  put(peer, "abcdef");
  EXPECT_EQ(take(ours, 2), "ab");
  EXPECT_EQ(sent_and_taken(ours), (std::pair<uint64_t, uint64_t>{5, 2}));
  hand_back(ours, "second ");
  hand_back(ours, "first ");
  EXPECT_EQ(take(ours, 13), "first second ");
  EXPECT_EQ(sent_and_taken(ours), (std::pair<uint64_t, uint64_t>{5, 2}));
  put(peer, "g");
  put(ours, "6");
  EXPECT_EQ(take(ours, 5), "cdefg");
  EXPECT_EQ(take(peer, 6), "123456");
  EXPECT_EQ(sent_and_taken(ours), (std::pair<uint64_t, uint64_t>{6, 7}));
  EXPECT_EQ(sent_and_taken(peer), (std::pair<uint64_t, uint64_t>{7, 6}));
}

TEST_P(HandBack, KeepsOptions) {
  const std::vector<std::array<int, 3>> options{
      {SOL_SOCKET, SO_REUSEADDR, 1},         {SOL_SOCKET, SO_KEEPALIVE, 1},
      {SOL_SOCKET, SO_RCVBUF, 20000},        {SOL_SOCKET, SO_SNDBUF, 30000},
      {SOL_SOCKET, SO_RCVLOWAT, 3},          {SOL_SOCKET, SO_OOBINLINE, 0},
      {IPPROTO_TCP, TCP_NODELAY, 1},         {IPPROTO_TCP, TCP_KEEPIDLE, 7},
      {IPPROTO_TCP, TCP_NOTSENT_LOWAT, 999}, {IPPROTO_TCP, TCP_USER_TIMEOUT, 50000}};
  for (const auto& [level, name, value] : options) set_option(ours, level, name, value);
  const auto observe = [&] {
    const tcp_info info = info_of(ours);
    std::vector<int> seen{info.tcpi_options,
                          info.tcpi_snd_wscale,
                          info.tcpi_rcv_wscale,
                          get_option(ours, SOL_SOCKET, SO_BUF_LOCK),
                          static_cast<int>(get_option<uint64_t>(ours, SOL_SOCKET, SO_COOKIE)),
                          info.tcpi_snd_mss > 30000 ? 1 : 0};
    for (const auto& [level, name, value] : options) seen.push_back(get_option(ours, level, name));
    return seen;
  };
  const auto before = observe();
  const Flow flow = flow_of(ours);
  const std::string bytes = pattern(0, 1 << 20);
  hand_back(ours, bytes);
  EXPECT_EQ(observe(), before);
  EXPECT_EQ(flow_of(ours), flow);
  put(peer, "end");
  EXPECT_TRUE(take(ours, bytes.size() + 3) == bytes + "end");
}

TEST_P(HandBack, KeepsFullQueuesBothWaysAndAnUnsentFin) {
  const size_t sent = fill(ours);
  const size_t received = fill(peer);
  shutdown(ours, SHUT_WR);
  const std::string bytes = pattern(77, HandBackService::kLargestRequest);
  hand_back(ours, bytes);
  EXPECT_TRUE(take(ours, bytes.size() + received) == bytes + pattern(0, received));
  EXPECT_TRUE(take(peer, sent) == pattern(0, sent));
  EXPECT_EQ(ending(peer), 0);
}

TEST_P(HandBack, KeepsAReceivedFin) {
  put(peer, "b");
  shutdown(peer, SHUT_WR);
  ASSERT_TRUE(await(ours, POLLRDHUP));
  const uint8_t state = info_of(ours).tcpi_state;
  hand_back(ours, "a");
  EXPECT_EQ(info_of(ours).tcpi_state, state);
  EXPECT_EQ(take(ours, 2), "ab");
  EXPECT_EQ(ending(ours), 0);
  put(ours, "c");
  shutdown(ours, SHUT_WR);
  EXPECT_EQ(take(peer, 1), "c");
  EXPECT_EQ(ending(peer), 0);
}

TEST_P(HandBack, KeepsItsOwnShutdown) {
  shutdown(ours, SHUT_WR);
  EXPECT_EQ(ending(peer), 0);
  sent_and_taken(ours);
  const uint8_t state = info_of(ours).tcpi_state;
  hand_back(ours, "a");
  EXPECT_EQ(info_of(ours).tcpi_state, state);
  EXPECT_EQ(send(ours, "x", 1, MSG_NOSIGNAL), -1);
  put(peer, "b");
  shutdown(peer, SHUT_WR);
  EXPECT_EQ(take(ours, 2), "ab");
  EXPECT_EQ(ending(ours), 0);
}

TEST_P(HandBack, KeepsAShutdownOfReading) {
  shutdown(ours, SHUT_RD);
  hand_back(ours, "a");
  EXPECT_EQ(take(ours, 1), "a");
  EXPECT_EQ(ending(ours), 0);
}

TEST_P(HandBack, WorksAfterBothFinsInEitherOrder) {
  const bool ours_first = std::get<1>(GetParam());
  put(peer, "b");
  shutdown(ours_first ? ours : peer, SHUT_WR);
  shutdown(ours_first ? peer : ours, SHUT_WR);
  ASSERT_TRUE(await(ours, 0));
  hand_back(ours, "a");
  EXPECT_EQ(take(ours, 2), "ab");
  EXPECT_EQ(ending(ours), 0);
  EXPECT_EQ(get_option(ours, SOL_SOCKET, SO_ERROR), 0);
}

TEST_P(HandBack, KeepsAPendingReset) {
  put(peer, "c");
  reset(peer);
  ASSERT_TRUE(await(ours, 0));
  hand_back(ours, "b");
  hand_back(ours, "a");
  EXPECT_EQ(take(ours, 3), "abc");
  EXPECT_EQ(ending(ours), -ECONNRESET);
  EXPECT_EQ(ending(ours), 0);
}

TEST_P(HandBack, KeepsAResetThatFollowedAFin) {
  close(std::exchange(peer, -1));
  ASSERT_TRUE(await(ours, POLLRDHUP));
  put(ours, "x");
  ASSERT_TRUE(await(ours, 0));
  hand_back(ours, "a");
  EXPECT_EQ(take(ours, 1), "a");
  EXPECT_EQ(ending(ours), 0);
  EXPECT_EQ(get_option(ours, SOL_SOCKET, SO_ERROR), EPIPE);
}

// A look between the reconnection and the refill takes the socket off the set's ready list.
TEST_P(HandBack, IsHeardByAnEpollSetThatLooksMeanwhile) {
  const base::Descriptor epoll(epoll_create1(0));
  epoll_event event{EPOLLIN, {}};
  ASSERT_EQ(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, ours, &event), 0);
  for (int round = 0; round < 3; ++round) {
    {
      const std::jthread looker([&](const std::stop_token& stop) {
        while (!stop.stop_requested()) epoll_wait(epoll.get(), &event, 1, 0);
      });
      hand_back(ours, "a");
    }
    EXPECT_EQ(epoll_wait(epoll.get(), &event, 1, 0), 1);
    EXPECT_EQ(take(ours, 1), "a");
  }
}

TEST_P(HandBack, WorksAfterADisconnect) {
  const sockaddr nowhere{AF_UNSPEC, {}};
  ASSERT_EQ(connect(ours, &nowhere, sizeof nowhere), 0);
  shutdown(ours, SHUT_RDWR);
  hand_back(ours, "b");
  hand_back(ours, "a");
  EXPECT_EQ(take(ours, 2), "ab");
  EXPECT_EQ(ending(ours), -ECONNRESET);
  EXPECT_EQ(ending(ours), 0);
}

TEST_P(HandBack, LeavesTheErrorThatItIsGiven) {
  put(peer, "b");
  close(std::exchange(peer, -1));
  ASSERT_TRUE(await(ours, POLLRDHUP));
  hand_back(ours, "a", EPIPE);
  EXPECT_EQ(take(ours, 2), "ab");
  EXPECT_EQ(get_option(ours, SOL_SOCKET, SO_ERROR), EPIPE);
  hand_back(ours, "", ECONNRESET);
  EXPECT_EQ(get_option(ours, SOL_SOCKET, SO_ERROR), ECONNRESET);
}

TEST_P(HandBack, KeepsTheUrgentByteOfAClosedSocket) {
  put(peer, "b!", MSG_OOB);
  shutdown(ours, SHUT_WR);
  close(std::exchange(peer, -1));
  ASSERT_TRUE(await(ours, 0));
  hand_back(ours, "a");
  char urgent = 0;
  EXPECT_EQ(recv(ours, &urgent, 1, MSG_OOB), 1);
  EXPECT_EQ(urgent, '!');
  EXPECT_EQ(take(ours, 2), "ab");
}

TEST_P(HandBack, KeepsUrgentData) {
  put(peer, "b!", MSG_OOB);
  put(peer, "c");
  sent_and_taken(peer);
  hand_back(ours, "a");
  char urgent = 0;
  EXPECT_EQ(recv(ours, &urgent, 1, MSG_OOB), 1);
  EXPECT_EQ(urgent, '!');
  hand_back(ours, "_");
  EXPECT_EQ(recv(ours, &urgent, 1, MSG_OOB), -1);
  EXPECT_EQ(take(ours, 3), "_ab");
  EXPECT_EQ(query(ours, SIOCATMARK), 1);
  EXPECT_EQ(take(ours, 1), "c");
}

// While the machine has a socket map, the bytes come back in segments of 60,000.
TEST_P(HandBack, KeepsUrgentDataInAnySegment) {
  const base::Descriptor map(bpf_map_create(BPF_MAP_TYPE_SOCKMAP, nullptr, 4, 4, 1, nullptr));
  ASSERT_TRUE(map);
  put(peer, "!", MSG_OOB);
  put(peer, "c");
  sent_and_taken(peer);
  hand_back(ours, "a");
  size_t before = 1;
  for (const size_t mark : {59'998, 59'999, 60'000, 60'001, 130'000}) {
    hand_back(ours, std::string(mark - std::exchange(before, mark), 'a'));
    char urgent = 0;
    const bool is_unread = mark <= 60'000;
    EXPECT_EQ(recv(ours, &urgent, 1, MSG_OOB | (mark < 60'000 ? MSG_PEEK : 0)), is_unread ? 1 : -1);
    EXPECT_EQ(urgent, is_unread ? '!' : 0);
    EXPECT_EQ(query(ours, SIOCINQ), mark);
  }
  EXPECT_EQ(take(ours, before), std::string(before, 'a'));
  EXPECT_EQ(query(ours, SIOCATMARK), 1);
  EXPECT_EQ(take(ours, 1), "c");
}

TEST_P(HandBack, ARefusalLeavesTheConnectionAlone) {
  put(peer, "a");
  EXPECT_THROW(hand_back(ours, std::string(kLargestReceiveQueue + 1, 'x')), std::runtime_error);
  put(peer, "b");
  put(ours, "c");
  EXPECT_EQ(take(ours, 2), "ab");
  EXPECT_EQ(take(peer, 1), "c");
}

TEST_P(HandBack, AFailureResetsBothEnds) {
  set_mark(ours, wire::kAbandonedMark);
  EXPECT_THROW(hand_back(ours, "a"), std::runtime_error);
  EXPECT_EQ(ending(ours), -ECONNRESET);
  EXPECT_EQ(ending(peer), -ECONNRESET);
}

// The peer echoes at full speed, while this end keeps taking bytes from the stream and handing them back.
TEST_P(HandBack, LosesNothingBesideABusyPeer) {
  const char* asked = getenv("NEARWIRE_HAND_BACKS");
  const int rounds = asked != nullptr ? std::stoi(asked) : 8;
  const unsigned seed = std::random_device()();
  SCOPED_TRACE(seed);
  std::mt19937 random(seed);
  std::jthread echo([this] {
    std::string bytes(30000, '\0');
    for (ssize_t size = 0; (size = read(peer, bytes.data(), bytes.size())) > 0;)
      put(peer, bytes.substr(0, size));
    shutdown(peer, SHUT_WR);
  });
  size_t sent = 0;
  size_t checked = 0;
  for (int round = 0; round < rounds && !HasFailure(); ++round) {
    sent = fill(ours, sent);
    const std::string taken = take(ours, std::min<size_t>(sent - checked, random() % (4 << 20)));
    sent = fill(ours, sent);
    EXPECT_NO_THROW(hand_back(ours, taken));
    const size_t size = taken.size() + random() % (sent - checked - taken.size() + 1);
    EXPECT_TRUE(take(ours, size) == pattern(checked, size)) << "round " << round;
    checked += size;
  }
  shutdown(ours, HasFailure() ? SHUT_RDWR : SHUT_WR);
  EXPECT_TRUE(take(ours, sent - checked + 1) == pattern(checked, sent - checked));
}

INSTANTIATE_TEST_SUITE_P(Ends, HandBack, testing::Combine(testing::ValuesIn(kFamilies), testing::Bool()));

class Service : public testing::Test {
 protected:
  void SetUp() override {
    enter_fresh_namespace();
    folder = std::filesystem::temp_directory_path() / fmt::format("nearwire-hand-back-{}", getpid());
  }
  void TearDown() override { std::filesystem::remove_all(folder); }

  static base::Descriptor memory(std::string_view bytes) {
    base::Descriptor memfd(memfd_create("bytes", 0));
    EXPECT_EQ(write(memfd.get(), bytes.data(), bytes.size()), bytes.size());
    return memfd;
  }

  [[nodiscard]] int request(int socket, base::Descriptor bytes) const {
    std::array<int, 2> ends{};
    socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data());
    const base::Descriptor guest(ends[0]);
    set_mark(socket, wire::kWantedMark);
    HandBackService service(folder);
    EXPECT_TRUE(
        service.submit({{}, base::Descriptor(ends[1]), base::Descriptor(dup(socket)), std::move(bytes)})
            .empty());
    service.await_idle(std::chrono::milliseconds(kPatienceMs));
    wire::HandedBack answer{.error = -1};
    EXPECT_EQ(read(guest.get(), &answer, sizeof answer), sizeof answer);
    return answer.error;
  }

  std::filesystem::path folder;
};

TEST_F(Service, RefusesBadRequestsAndLeavesTheSocketAlone) {
  const Connection connection(kFamilies[0]);
  EXPECT_EQ(request(memory("").get(), memory("a")), ENOTSOCK);
  EXPECT_EQ(request(connection.listener, memory("a")), ENOTCONN);
  EXPECT_EQ(request(connection.client, base::open_file("/dev/null", 0)), EINVAL);
  EXPECT_EQ(request(connection.client, memory(std::string(HandBackService::kLargestRequest + 1, 'x'))),
            EMSGSIZE);
  EXPECT_EQ(request(connection.client, memory("a")), 0);
  EXPECT_EQ(take(connection.client, 1), "a");
}

// Each of the VM's threads is kept in the close of a socket that lingers.
TEST_F(Service, GivesBackWhatItRefusesAndGoesWithoutWaiting) {
  std::list<Connection> connections;
  std::vector<base::Descriptor> refused;
  const auto began = std::chrono::steady_clock::now();
  {
    HandBackService service(folder);
    while (refused.empty()) {
      ASSERT_LE(connections.size(), 2 * HandBackService::kWaitingPerVm);
      Connection& connection = connections.emplace_back(kFamilies[0]);
      set_option(connection.server, SOL_SOCKET, SO_RCVBUF, 4096);
      set_option(connection.client, SOL_SOCKET, SO_SNDBUF, 100000);
      fill(connection.client);
      set_option(connection.client, SOL_SOCKET, SO_LINGER, linger{1, 600});
      refused = service.submit({{},
                                base::Descriptor(socket(AF_UNIX, SOCK_SEQPACKET, 0)),
                                base::Descriptor(std::exchange(connection.client, -1)),
                                base::open_file("/dev/null", 0)});
    }
  }
  EXPECT_LT(std::chrono::steady_clock::now() - began, std::chrono::seconds(60));
  EXPECT_EQ(refused.size(), 3U);
  connections.clear();  // which ends the lingering
}

}  // namespace
}  // namespace nearwire::sockets
