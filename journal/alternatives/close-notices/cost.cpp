// What it costs to have the kernel report each TCP socket's counters as it closes. See ../../counting-tcp.md.
//
//   g++ -O2 cost.cpp -o cost && unshare --net sh -c 'ip link set lo up; ./cost'
#include <arpa/inet.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>

namespace {

constexpr int kConnections = 10000;
constexpr int kRounds = 12;

void must(bool worked) {
  if (!worked) std::abort();
}

int listen_for_closes() {
  const int notices = socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK, NETLINK_SOCK_DIAG);
  const int room = 64 << 20;
  const sockaddr_nl group{AF_NETLINK, 0, 0, 1U << (SKNLGRP_INET_TCP_DESTROY - 1)};
  must(setsockopt(notices, SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room) == 0);
  must(bind(notices, reinterpret_cast<const sockaddr*>(&group), sizeof group) == 0);
  return notices;
}

void converse(int listener, const sockaddr_in& address) {
  std::array<char, 100> message{};
  const int client = socket(AF_INET, SOCK_STREAM, 0);
  must(connect(client, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
  const int server = accept(listener, nullptr, nullptr);
  must(write(client, message.data(), message.size()) > 0 && read(server, message.data(), message.size()) > 0);
  must(write(server, message.data(), message.size()) > 0 && read(client, message.data(), message.size()) > 0);
  close(server);
  close(client);
}

}  // namespace

int main() {
  const sockaddr_in address{AF_INET, htons(7000), {htonl(INADDR_LOOPBACK)}, {}};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  must(bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
       listen(listener, 1) == 0);
  for (int round = 0; round < kRounds; ++round) {
    const int notices = round % 2 == 1 ? listen_for_closes() : -1;
    const auto began = std::chrono::steady_clock::now();
    for (int count = 0; count < kConnections; ++count) converse(listener, address);
    const std::chrono::duration<double, std::micro> took = std::chrono::steady_clock::now() - began;
    std::printf("%s a listener: %.1f us a connection\n", notices < 0 ? "without" : "with",
                took.count() / kConnections);
    if (notices >= 0) close(notices);
  }
}
