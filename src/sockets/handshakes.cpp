#include "sockets/handshakes.hpp"

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>

#include <cstring>

#include "sockets/options.hpp"

namespace nearwire::sockets {
namespace {

constexpr int kBufferBytes = 1 << 19;
constexpr int kMostPerCall = 2048;
constexpr uint32_t kFlagsOffset = 13;

// A raw socket's packets begin with the IP header under IPv4, and after it under IPv6.
base::Descriptor open_for(int family) {
  base::Descriptor raw(socket(family, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_TCP));
  if (!raw) return raw;
  std::array<sock_filter, 5> filter{{
      family == AF_INET ? sock_filter BPF_STMT(BPF_LDX | BPF_B | BPF_MSH, 0)
                        : sock_filter BPF_STMT(BPF_LDX | BPF_IMM, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_IND, kFlagsOffset),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, TH_SYN, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, IP_MAXPACKET),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  set_option(raw.get(), SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{filter.size(), filter.data()});
  set_option(raw.get(), SOL_SOCKET, SO_RCVBUFFORCE, kBufferBytes);
  if (family == AF_INET6) set_option(raw.get(), IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
  return raw;
}

bool receive_from(const base::Descriptor& raw, const Handshakes::Visit& visit) {
  if (!raw) return true;
  for (int count = 0; count < kMostPerCall; ++count) {
    union {
      std::array<char, sizeof(iphdr) + MAX_IPOPTLEN + sizeof(tcphdr)> bytes;
      iphdr v4;
    } start{};
    sockaddr_in6 sender{};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in6_pktinfo))> control{};
    iovec part{&start, sizeof start};
    msghdr message{&sender, sizeof sender, &part, 1, control.data(), control.size(), 0};
    if (recvmsg(raw.get(), &message, 0) < 0) {
      using Memory = std::array<uint32_t, SK_MEMINFO_VARS>;
      return errno == EAGAIN && get_option<Memory>(raw.get(), SOL_SOCKET, SO_MEMINFO)[SK_MEMINFO_DROPS] == 0;
    }
    const bool is_v4 = sender.sin6_family == AF_INET;
    tcphdr tcp{};
    std::memcpy(&tcp, &start.bytes.at(is_v4 ? size_t{4} * start.v4.ihl : 0), sizeof tcp);
    if (tcp.syn == 0) continue;  // it came before the filter
    const auto end = [&](const void* v4, const void* v6, uint16_t port) {
      return Endpoint{Address::from(sender.sin6_family, is_v4 ? v4 : v6), ntohs(port)};
    };
    visit({end(&start.v4.daddr, &control.at(CMSG_LEN(0)), tcp.dest),
           end(&start.v4.saddr, &sender.sin6_addr, tcp.source)},
          tcp.ack != 0);
  }
  return false;
}

}  // namespace

Handshakes::Handshakes() : ipv4_(open_for(AF_INET)), ipv6_(open_for(AF_INET6)) {}

bool Handshakes::receive(const Visit& visit) const {
  return receive_from(ipv4_, visit) && receive_from(ipv6_, visit);
}

}  // namespace nearwire::sockets
