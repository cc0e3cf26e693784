#include "agent/fleet/transport.hpp"

#include <netinet/ip.h>
#include <sodium.h>

#include <cstring>

#include "sockets/datagrams.hpp"
#include "sockets/options.hpp"

namespace nearwire::fleet {
namespace {

// Holds an answer from every host at once, and the probes that wait for ARP in a partition.
constexpr int kBufferBytes = 16 << 20;

// What an echo carries. A kernel returns it unread, and its tag shows that the reply is to this agent's
// probe.
struct EchoPayload {
  uint64_t nonce;
  Time asked;
  Endpoint host;
  std::array<char, 6> padding{};
};

void bind_for_probing(int socket, const Endpoint& self) {
  const int family = self.address.family();
  sockets::set_option(socket, SOL_SOCKET, SO_RCVBUFFORCE, kBufferBytes);
  sockets::set_option(socket, SOL_SOCKET, SO_SNDBUFFORCE, kBufferBytes);
  const bool v4 = family == AF_INET;
  // The address may come up after the agent does.
  sockets::set_option(socket, v4 ? IPPROTO_IP : IPPROTO_IPV6, v4 ? IP_FREEBIND : IPV6_FREEBIND, 1);
  // Queues that honour the class let probes pass a link's bulk traffic.
  sockets::set_option<int>(socket, v4 ? IPPROTO_IP : IPPROTO_IPV6, v4 ? IP_TOS : IPV6_TCLASS,
                           IPTOS_CLASS_CS6);
  const sockaddr_storage name = self.name(family);
  base::check(bind(socket, reinterpret_cast<const sockaddr*>(&name), sizeof name),
              "cannot listen for other hosts at {}", self.text());
}

}  // namespace

Time steady_now() {
  return std::chrono::floor<Time>(std::chrono::steady_clock::now().time_since_epoch());
}

FleetSockets::FleetSockets(const Endpoint& self, const Secret& secret)
    : secret_(secret),
      udp_(base::check(socket(self.address.family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                       "cannot open the fleet's socket")),
      icmp_(self.address.family()) {
  bind_for_probing(udp_.get(), self);
  bind_for_probing(icmp_.descriptor(), {self.address, 0});
  randombytes_buf(&nonce_, sizeof nonce_);
}

void FleetSockets::send(const Endpoint& to, std::string_view datagram) const {
  const sockaddr_storage name = to.name(to.address.family());
  sendto(udp_.get(), datagram.data(), datagram.size(), 0, reinterpret_cast<const sockaddr*>(&name),
         sizeof name);
}

void FleetSockets::echo(const Endpoint& host, Time now) const {
  const EchoPayload probe{nonce_, now, host};
  icmp_.send(host.address, secret_.seal({reinterpret_cast<const char*>(&probe), sizeof probe}));
}

void FleetSockets::receive(const std::function<void(std::string_view, const Endpoint&)>& visit) const {
  std::array<char, kLargestDatagram> bytes{};
  sockets::receive_datagrams(udp_.get(), bytes, visit);
}

void FleetSockets::receive_echoes(const std::function<void(const Endpoint&, Time)>& visit) const {
  icmp_.receive([&](const Address&, std::string_view payload) {
    const auto returned = secret_.open(payload);
    if (!returned || returned->size() != sizeof(EchoPayload)) return;
    EchoPayload probe{};
    std::memcpy(&probe, returned->data(), sizeof probe);
    if (probe.nonce == nonce_) visit(probe.host, probe.asked);
  });
}

}  // namespace nearwire::fleet
