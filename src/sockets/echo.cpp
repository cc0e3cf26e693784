#include "sockets/echo.hpp"

#include <netinet/icmp6.h>
#include <netinet/ip.h>
#include <netinet/ip_icmp.h>

#include <array>
#include <cstring>

#include "base/error.hpp"
#include "sockets/checksum.hpp"
#include "sockets/datagrams.hpp"

namespace nearwire::sockets {
namespace {

constexpr size_t kHeader = 8;
constexpr size_t kLargestReply = 256;

}  // namespace

EchoSocket::EchoSocket(int family)
    : family_(family),
      socket_(base::check(socket(family, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC,
                                 family == AF_INET ? int{IPPROTO_ICMP} : int{IPPROTO_ICMPV6}),
                          "cannot open an ICMP socket")) {}

void EchoSocket::send(const Address& to, std::string_view payload) const {
  std::string packet(kHeader, '\0');
  packet[0] = static_cast<char>(family_ == AF_INET ? ICMP_ECHO : ICMP6_ECHO_REQUEST);
  packet += payload;
  // For IPv6 the kernel puts its own in place of this.
  const uint16_t checksum = internet_checksum(std::as_bytes(std::span(packet)));
  std::memcpy(&packet[offsetof(icmphdr, checksum)], &checksum, sizeof checksum);
  const sockaddr_storage name = Endpoint{to, 0}.name(family_);
  sendto(socket_.get(), packet.data(), packet.size(), 0, reinterpret_cast<const sockaddr*>(&name),
         sizeof name);
}

void EchoSocket::receive(const std::function<void(const Address&, std::string_view)>& visit) const {
  const auto type = static_cast<char>(family_ == AF_INET ? ICMP_ECHOREPLY : ICMP6_ECHO_REPLY);
  const size_t skipped = family_ == AF_INET ? sizeof(iphdr) : 0;
  std::array<char, kLargestReply> bytes{};
  receive_datagrams(socket_.get(), bytes, [&](std::string_view packet, const Endpoint& source) {
    // An error report quotes the echo too, but is of another type.
    if (packet.size() >= skipped + kHeader && packet[skipped] == type)
      visit(source.address, packet.substr(skipped + kHeader));
  });
}

}  // namespace nearwire::sockets
