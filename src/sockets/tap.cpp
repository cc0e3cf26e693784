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
constexpr size_t kKeptBytes = 80;  // the longest IPv4 header, and a TCP header without its options

union PacketStart {
  std::array<uint8_t, kKeptBytes> bytes;
  iphdr v4;
  ip6_hdr v6;
};

}  // namespace

// The socket hears nothing until it is bound, by when it has its filter.
Tap::Tap(unsigned interface, Direction direction)
    : socket_(base::check(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                          "cannot open a packet socket")) {
  const bool arriving = direction == Direction::kArriving;
  std::array<sock_filter, 4> filter{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS,
               static_cast<uint32_t>(SKF_AD_OFF + (arriving ? SKF_AD_HATYPE : SKF_AD_PKTTYPE))),
      arriving ? sock_filter BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ARPHRD_LOOPBACK, 1, 0)
               : sock_filter BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PACKET_OUTGOING, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, kKeptBytes),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  set_option(socket_.get(), SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{filter.size(), filter.data()});
  set_option<int>(socket_.get(), SOL_PACKET, PACKET_IGNORE_OUTGOING, arriving ? 1 : 0);
  sockaddr_ll name{};
  name.sll_family = AF_PACKET;
  name.sll_protocol = htons(ETH_P_ALL);
  name.sll_ifindex = static_cast<int>(interface);
  base::check(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name),
              "cannot listen on interface {}", interface);
}

void Tap::receive(const std::function<void(const Packet&)>& visit) const {
  for (int count = 0; count < kMostPerCall; ++count) {
    PacketStart start{};
    sockaddr_ll link{};
    socklen_t length = sizeof link;
    const ssize_t size =
        recvfrom(socket_.get(), &start, sizeof start, 0, reinterpret_cast<sockaddr*>(&link), &length);
    if (size < 0) return;
    const auto after = [&](size_t header) {
      return std::span(start.bytes).first(size).subspan(std::min<size_t>(header, size));
    };
    if (link.sll_protocol == htons(ETH_P_IP)) {
      visit({Address::from(AF_INET, &start.v4.saddr), Address::from(AF_INET, &start.v4.daddr),
             start.v4.protocol, after(size_t{4} * start.v4.ihl)});
    } else if (link.sll_protocol == htons(ETH_P_IPV6)) {
      visit({Address::from(AF_INET6, &start.v6.ip6_src), Address::from(AF_INET6, &start.v6.ip6_dst),
             start.v6.ip6_nxt, after(sizeof start.v6)});
    }
  }
}

}  // namespace nearwire::sockets
