#include "agent/fleet/transport.hpp"

#include <netinet/icmp6.h>
#include <netinet/ip.h>
#include <netinet/ip_icmp.h>
#include <sodium.h>

#include <algorithm>
#include <cstring>

#include "sockets/checksum.hpp"
#include "sockets/options.hpp"

namespace nearwire::fleet {
namespace {

constexpr int kMostPerCall = 8192;
// Holds an answer from every host at once, and the probes that wait for ARP in a partition.
constexpr int kBufferBytes = 16 << 20;
constexpr size_t kIcmpHeader = 8;

// What an echo carries. A kernel returns it unread, and its tag shows that the reply is to this agent's
// probe.
struct Probe {
  uint64_t nonce;
  Time asked;
  Endpoint host;
  std::array<char, 6> padding{};
};

base::Descriptor open_bound(int type, int protocol, const Endpoint& self) {
  const int family = self.address.family();
  base::Descriptor opened(base::check(socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol),
                                      "cannot open the fleet's sockets"));
  sockets::set_option(opened.get(), SOL_SOCKET, SO_RCVBUFFORCE, kBufferBytes);
  sockets::set_option(opened.get(), SOL_SOCKET, SO_SNDBUFFORCE, kBufferBytes);
  // The address may come up after the agent does.
  sockets::set_option(opened.get(), IPPROTO_IP, IP_FREEBIND, 1);
  // Queues that honour the class let probes pass a link's bulk traffic.
  const bool v4 = family == AF_INET;
  sockets::set_option<int>(opened.get(), v4 ? IPPROTO_IP : IPPROTO_IPV6, v4 ? IP_TOS : IPV6_TCLASS,
                           IPTOS_CLASS_CS6);
  const sockaddr_storage name = self.name(family);
  base::check(bind(opened.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name),
              "cannot listen for other hosts at {}", self.text());
  return opened;
}

void send_to(int socket, const Endpoint& to, std::string_view bytes) {
  const sockaddr_storage name = to.name(to.address.family());
  sendto(socket, bytes.data(), bytes.size(), 0, reinterpret_cast<const sockaddr*>(&name), sizeof name);
}

// How long ago the kernel took the packet in.
Time age_of(const msghdr& header) {
  const cmsghdr* control = CMSG_FIRSTHDR(&header);
  if (control == nullptr) return 0ms;
  timespec stamp{};
  std::memcpy(&stamp, CMSG_DATA(control), sizeof stamp);
  const auto arrived = std::chrono::seconds(stamp.tv_sec) + std::chrono::nanoseconds(stamp.tv_nsec);
  return std::max(0ms,
                  std::chrono::floor<Time>(std::chrono::system_clock::now().time_since_epoch() - arrived));
}

}  // namespace

Time steady_now() {
  return std::chrono::floor<Time>(std::chrono::steady_clock::now().time_since_epoch());
}

Transport::Transport(const Endpoint& self, const Secret& secret)
    : family_(self.address.family()),
      secret_(secret),
      udp_(open_bound(SOCK_DGRAM, 0, self)),
      icmp_(open_bound(SOCK_RAW, family_ == AF_INET ? int{IPPROTO_ICMP} : int{IPPROTO_ICMPV6},
                       {self.address, 0})) {
  randombytes_buf(&nonce_, sizeof nonce_);
  sockets::set_option(udp_.get(), SOL_SOCKET, SO_TIMESTAMPNS, 1);
}

void Transport::send(const Endpoint& to, std::string_view datagram) const {
  send_to(udp_.get(), to, datagram);
}

void Transport::echo(const Endpoint& host, Time now) const {
  const Probe probe{nonce_, now, host};
  std::string packet(kIcmpHeader, '\0');
  packet[0] = static_cast<char>(family_ == AF_INET ? ICMP_ECHO : ICMP6_ECHO_REQUEST);
  packet += secret_.seal({reinterpret_cast<const char*>(&probe), sizeof probe});
  // For IPv6 the kernel puts its own in place of this.
  const uint16_t checksum = sockets::internet_checksum(std::as_bytes(std::span(packet)));
  std::memcpy(&packet[offsetof(icmphdr, checksum)], &checksum, sizeof checksum);
  send_to(icmp_.get(), {host.address, 0}, packet);
}

void Transport::receive(const std::function<void(std::string_view, Time)>& visit) const {
  std::array<char, kLargestDatagram> bytes{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  for (int count = 0; count < kMostPerCall; ++count) {
    iovec data{bytes.data(), bytes.size()};
    msghdr header{nullptr, 0, &data, 1, control.data(), control.size(), 0};
    const ssize_t size = recvmsg(udp_.get(), &header, 0);
    if (size < 0) return;
    const Time age = age_of(header);
    visit({bytes.data(), static_cast<size_t>(size)}, steady_now() - age);
  }
}

void Transport::receive_echoes(const std::function<void(const Endpoint&, Time)>& visit) const {
  constexpr size_t kReply = kIcmpHeader + sizeof(Probe) + sizeof(Secret::Tag);
  const auto type = static_cast<char>(family_ == AF_INET ? ICMP_ECHOREPLY : ICMP6_ECHO_REPLY);
  const size_t skipped = family_ == AF_INET ? sizeof(iphdr) : 0;
  std::array<char, kLargestDatagram> bytes{};
  for (int count = 0; count < kMostPerCall; ++count) {
    const ssize_t size = recv(icmp_.get(), bytes.data(), bytes.size(), 0);
    if (size < 0) return;
    // An error report quotes the probe too, but is of another type.
    if (static_cast<size_t>(size) != skipped + kReply || bytes[skipped] != type) continue;
    const auto returned = secret_.open({&bytes[skipped + kIcmpHeader], kReply - kIcmpHeader});
    if (!returned) continue;
    Probe probe{};
    std::memcpy(&probe, returned->data(), sizeof probe);
    if (probe.nonce == nonce_) visit(probe.host, probe.asked);
  }
}

}  // namespace nearwire::fleet
