// epoll reports sockets in the order in which their bytes arrived. Programs lean on that: a write on one
// connection and then a read on another must not be served the other way round.
#include <sys/eventfd.h>

#include <algorithm>
#include <random>

#include "harness/epoll_calls.hpp"

namespace nearwire::differential {
namespace {

std::vector<int> reported(int epoll, int room = 256) {
  std::vector<epoll_event> found(room);
  found.resize(must(wait_for(epoll, found.data(), room, 0), "epoll_wait"));
  std::vector<int> members;
  members.reserve(found.size());
  for (const epoll_event& event : found) members.push_back(static_cast<int>(event.data.u64));
  return members;
}

void expect_order_of_arrival(uint32_t mode, int room) {
  std::vector<Pair> pairs(70);  // more than one word of a doorbell
  const int epoll = epoll_create1(0);
  for (Pair& pair : pairs) must(control(epoll, EPOLL_CTL_ADD, (pair = new_pair()).b, mode), "epoll_ctl");
  std::minstd_rand random(testing::UnitTest::GetInstance()->random_seed());
  for (int round = 0; round < 5; ++round) {
    std::ranges::shuffle(pairs, random);
    EXPECT_EQ(reported(epoll), std::vector<int>{});
    std::vector<int> written;
    for (const Pair& pair : pairs) {
      EXPECT_SENDS(write(pair.a, "x", 1), 1);
      written.push_back(pair.b);
    }
    std::vector<int> served;
    while (served.size() < written.size()) {
      const std::vector<int> batch = reported(epoll, room);
      ASSERT_FALSE(batch.empty());
      for (const int socket : batch) EXPECT_TAKES(socket, "x");
      served.insert(served.end(), batch.begin(), batch.end());
    }
    EXPECT_EQ(served, written);
  }
}

HUGE_CASE(ArrivalOrder, LevelTriggered) {
  expect_order_of_arrival(EPOLLIN, 256);
}

HUGE_CASE(ArrivalOrder, EdgeTriggeredInASmallArray) {
  expect_order_of_arrival(EPOLLIN | EPOLLET, 7);
}

HUGE_CASE(ArrivalOrder, ALaterEventOfAnotherKindComesLater) {
  const int counter = eventfd(0, 0);
  const int epoll = watching(counter, EPOLLIN);
  must(control(epoll, EPOLL_CTL_ADD, b, EPOLLIN), "epoll_ctl");
  EXPECT_EQ(reported(epoll), std::vector<int>{});
  EXPECT_SENDS(write(a, "x", 1), 1);
  must(eventfd_write(counter, 1), "eventfd_write");
  EXPECT_EQ(reported(epoll), (std::vector{b, counter}));
}

// Each child's connection has a channel of its own, and there are more of them than a wait looks at.
HUGE_CASE(ArrivalOrder, AcrossManyPeers) {
  struct Peer {
    int socket;
    Pair gate;
  };
  std::vector<Peer> peers(40);
  const int listener = new_listener();
  for (Peer& peer : peers) {
    peer.gate = unix_pair();
    in_child([&] {
      close(peer.gate.a);
      must(read(peer.gate.b, scratch, 1), "read");
      const int own = new_socket();
      must(connect_to(own, listener), "connect");
      while (read(own, scratch, 1) == 1 && scratch[0] != '.') must(write(own, scratch, 1), "write");
      while (write(peer.gate.b, "x", 1) == 1 && read(peer.gate.b, scratch, 1) == 1 && scratch[0] != '.')
        EXPECT_SENDS(write(own, "x", 1), 1);
    });
  }
  const int epoll = epoll_create1(0);
  for (Peer& peer : peers) {
    put_at_once(peer.gate.a, "x");
    warm_up_with_echo(peer.socket = accept(listener, nullptr, nullptr));
    must(control(epoll, EPOLL_CTL_ADD, peer.socket, EPOLLIN), "epoll_ctl");
    put_at_once(peer.socket, ".");
    EXPECT_TAKES(peer.gate.a, "x");
  }
  std::minstd_rand random(testing::UnitTest::GetInstance()->random_seed());
  for (int round = 0; round < 3; ++round) {
    std::ranges::shuffle(peers, random);
    EXPECT_EQ(reported(epoll), std::vector<int>{});
    std::vector<int> written;
    for (const Peer& peer : peers) {
      put_at_once(peer.gate.a, "x");
      EXPECT_TAKES(peer.gate.a, "x");
      written.push_back(peer.socket);
    }
    EXPECT_EQ(reported(epoll), written);
    for (const Peer& peer : peers) EXPECT_TAKES(peer.socket, "x");
  }
  for (const Peer& peer : peers) {
    EXPECT_EQ(meanwhile([&] { return events(epoll, -1); }, [&] { put_at_once(peer.gate.a, "x"); }), EPOLLIN);
    EXPECT_TAKES(peer.socket, "x");
    EXPECT_TAKES(peer.gate.a, "x");
  }
  for (const Peer& peer : peers) put_at_once(peer.gate.a, ".");
  for (size_t left = peers.size(); left > 0; --left) EXPECT_EQ(exit_status(-1), 0);
}

}  // namespace
}  // namespace nearwire::differential
