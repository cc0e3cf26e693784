#include "sockets/echo.hpp"

#include <netinet/icmp6.h>
#include <netinet/ip.h>
#include <netinet/ip_icmp.h>

#include <array>
#include <cstring>

#include "base/error.hpp"
#include "sockets/checksum.hpp"
#include "sockets/datagrams.hpp"
#include "sockets/options.hpp"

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
  transmit(to, payload, 0);
}

// IPv6 sends nothing without a route, but each address listens to a group that is named after its last bytes.
void EchoSocket::send_on_link(int link, const Address& to, std::string_view payload) const {
  constexpr size_t kNamingBytes = 3;
  Address group = Address::parse("ff02::1:ff00:0");
  std::copy(to.bytes.end() - kNamingBytes, to.bytes.end(), group.bytes.end() - kNamingBytes);
  if (setsockopt(socket_.get(), SOL_SOCKET, SO_BINDTOIFINDEX, &link, sizeof link) != 0) return;
  transmit(to.is_v4() ? to : group, payload, MSG_DONTROUTE);
  set_option(socket_.get(), SOL_SOCKET, SO_BINDTOIFINDEX, 0);
}

void EchoSocket::transmit(const Address& to, std::string_view payload, int flags) const {
  std::string packet(kHeader, '\0');
  packet[0] = static_cast<char>(family_ == AF_INET ? ICMP_ECHO : ICMP6_ECHO_REQUEST);
  packet += payload;
  // For IPv6 the kernel puts its own in place of this.
  const uint16_t checksum = internet_checksum(std::as_bytes(std::span(packet)));
  std::memcpy(&packet[offsetof(icmphdr, checksum)], &checksum, sizeof checksum);
  const sockaddr_storage name = Endpoint{to, 0}.name(family_);
  sendto(socket_.get(), packet.data(), packet.size(), flags, reinterpret_cast<const sockaddr*>(&name),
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
