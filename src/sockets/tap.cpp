#include "sockets/tap.hpp"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if_arp.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>

#include <array>

#include "sockets/options.hpp"

namespace nearwire::sockets {
namespace {

constexpr int kMostPerCall = 512;

union IpHeader {
  iphdr v4;
  ip6_hdr v6;
};

}  // namespace

// The socket hears nothing until it is bound, by when it has its filter.
Tap::Tap(unsigned interface)
    : socket_(base::check(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                          "cannot open a packet socket")) {
  std::array<sock_filter, 4> headers_only{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_HATYPE)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ARPHRD_LOOPBACK, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_RET | BPF_K, sizeof(IpHeader)),
  }};
  set_option(socket_.get(), SOL_SOCKET, SO_ATTACH_FILTER,
             sock_fprog{headers_only.size(), headers_only.data()});
  set_option(socket_.get(), SOL_PACKET, PACKET_IGNORE_OUTGOING, 1);
  sockaddr_ll name{};
  name.sll_family = AF_PACKET;
  name.sll_protocol = htons(ETH_P_ALL);
  name.sll_ifindex = static_cast<int>(interface);
  base::check(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name),
              "cannot listen on interface {}", interface);
}

void Tap::receive(const std::function<void(const Address&, const Address&)>& visit) const {
  for (int count = 0; count < kMostPerCall; ++count) {
    IpHeader header{};
    sockaddr_ll link{};
    socklen_t length = sizeof link;
    if (recvfrom(socket_.get(), &header, sizeof header, 0, reinterpret_cast<sockaddr*>(&link), &length) < 0)
      return;
    if (link.sll_protocol == htons(ETH_P_IP))
      visit(Address::from(AF_INET, &header.v4.saddr), Address::from(AF_INET, &header.v4.daddr));
    if (link.sll_protocol == htons(ETH_P_IPV6))
      visit(Address::from(AF_INET6, &header.v6.ip6_src), Address::from(AF_INET6, &header.v6.ip6_dst));
  }
}

}  // namespace nearwire::sockets
