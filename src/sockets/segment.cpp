#include "sockets/segment.hpp"

#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/tcp.h>

#include <cstring>
#include <vector>

#include "base/error.hpp"
#include "sockets/checksum.hpp"
#include "sockets/options.hpp"

namespace nearwire::sockets {
namespace {

using Bytes = std::vector<uint8_t>;

constexpr uint8_t kHopLimit = 64;

void append(Bytes& bytes, const void* data, size_t size) {
  bytes.resize(bytes.size() + size);
  std::memcpy(bytes.data() + bytes.size() - size, data, size);
}

// The two families' pseudo-headers differ in layout, but add up alike.
uint16_t checksum(const Flow& flow, const Bytes& tcp) {
  Bytes covered;
  append(covered, flow.local.address.raw(), flow.local.address.raw_size());
  append(covered, flow.remote.address.raw(), flow.remote.address.raw_size());
  append(covered, tcp.data(), tcp.size());
  return internet_checksum(std::as_bytes(std::span(covered)), IPPROTO_TCP + tcp.size());
}

Bytes tcp_part(const Flow& flow, const Segment& segment) {
  const bool urgent = (segment.flags & Segment::kUrgent) != 0;
  tcphdr header{};
  header.th_sport = htons(flow.local.port);
  header.th_dport = htons(flow.remote.port);
  header.th_seq = htonl(segment.sequence);
  header.th_ack = htonl(segment.acknowledged);
  header.th_off = sizeof header / 4;
  header.th_flags = segment.flags;
  header.th_win = htons(segment.window);
  header.th_urp = htons(urgent ? 1 : 0);
  Bytes bytes;
  append(bytes, &header, sizeof header);
  if (urgent) bytes.push_back(segment.urgent_byte);
  header.th_sum = checksum(flow, bytes);
  std::memcpy(bytes.data(), &header, sizeof header);
  return bytes;
}

Bytes ip_header(const Flow& flow, size_t payload) {
  Bytes bytes;
  if (flow.local.address.is_v4()) {
    iphdr header{};  // the kernel fills in the length and the checksum
    header.version = 4;
    header.ihl = sizeof header / 4;
    header.ttl = kHopLimit;
    header.protocol = IPPROTO_TCP;
    std::memcpy(&header.saddr, flow.local.address.raw(), sizeof header.saddr);
    std::memcpy(&header.daddr, flow.remote.address.raw(), sizeof header.daddr);
    append(bytes, &header, sizeof header);
  } else {
    ip6_hdr header{};
    header.ip6_vfc = 6 << 4;
    header.ip6_plen = htons(payload);
    header.ip6_nxt = IPPROTO_TCP;
    header.ip6_hlim = kHopLimit;
    std::memcpy(&header.ip6_src, flow.local.address.raw(), sizeof header.ip6_src);
    std::memcpy(&header.ip6_dst, flow.remote.address.raw(), sizeof header.ip6_dst);
    append(bytes, &header, sizeof header);
  }
  return bytes;
}

}  // namespace

Injector::Injector(int family)
    : socket_(base::check(socket(family, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_RAW), "cannot open a raw socket")) {
  base::check(setsockopt(socket_.get(), SOL_SOCKET, SO_MARK, &kMark, sizeof kMark), "cannot mark packets");
}

void Injector::send(const Flow& flow, const Segment& segment) const {
  const Bytes tcp = tcp_part(flow, segment);
  Bytes packet = ip_header(flow, tcp.size());
  append(packet, tcp.data(), tcp.size());
  const sockaddr_storage name = Endpoint{flow.remote.address, 0}.name(flow.remote.address.family());
  base::check(sendto(socket_.get(), packet.data(), packet.size(), MSG_DONTWAIT,
                     reinterpret_cast<const sockaddr*>(&name), sizeof name),
              "cannot send a segment to {}", flow.remote.text());
}

void deliver_from_peer(const Flow& flow, const Segment& segment, int device) {
  if (flow.local.address.is_v4()) return Injector(AF_INET).send(flow, segment);
  const base::Descriptor raw(
      base::check(socket(AF_INET6, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_TCP), "cannot open a raw socket"));
  set_option(raw.get(), SOL_SOCKET, SO_MARK, Injector::kMark);
  set_option(raw.get(), SOL_SOCKET, SO_BINDTOIFINDEX, device);
  set_option(raw.get(), IPPROTO_IPV6, IPV6_TRANSPARENT, 1);
  const sockaddr_storage from = Endpoint{flow.local.address, 0}.name(AF_INET6);
  const sockaddr_storage to = Endpoint{flow.remote.address, 0}.name(AF_INET6);
  base::check(bind(raw.get(), reinterpret_cast<const sockaddr*>(&from), sizeof from),
              "cannot stand in for {}", flow.local.text());
  const Bytes tcp = tcp_part(flow, segment);
  base::check(sendto(raw.get(), tcp.data(), tcp.size(), MSG_DONTWAIT, reinterpret_cast<const sockaddr*>(&to),
                     sizeof to),
              "cannot send a segment to {}", flow.remote.text());
}

void Injectors::try_to_send(const Flow& flow, const Segment& segment) {
  const int family = flow.remote.address.family();
  const Injector& injector = by_family_.try_emplace(family, family).first->second;
  try {
    injector.send(flow, segment);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
  }
}

}  // namespace nearwire::sockets
