#include "sockets/segment.hpp"

#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <cstring>
#include <span>
#include <vector>

#include "base/error.hpp"
#include "base/netns.hpp"
#include "sockets/checksum.hpp"
#include "sockets/options.hpp"

namespace nearwire::sockets {
namespace {

using Bytes = std::vector<uint8_t>;

constexpr uint8_t kHopLimit = 64;
// A reset takes its sequence number from what was acknowledged. After a FIN, one that is behind by 1 still
// counts.
constexpr uint32_t kTooLittle = 2;
constexpr uint32_t kLongAgo = 1U << 30;  // far more than any window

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

Bytes tcp_part(const Flow& flow, const Segment& segment, Payload payload = {}) {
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
  if (payload.urgent_offset < payload.bytes.size()) {
    header.th_flags |= Segment::kUrgent;
    header.th_urp = htons(payload.urgent_offset + 1);
  }
  Bytes bytes;
  append(bytes, &header, sizeof header);
  if (urgent || segment.has_filler) bytes.push_back(segment.urgent_byte);
  if (!payload.bytes.empty()) append(bytes, payload.bytes.data(), payload.bytes.size());
  header.th_sum = checksum(flow, bytes);
  std::memcpy(bytes.data(), &header, sizeof header);
  return bytes;
}

Bytes ip_header(const Flow& flow, size_t payload, uint8_t service) {
  Bytes bytes;
  if (flow.local.address.is_v4()) {
    iphdr header{};  // the kernel fills in the length and the checksum
    header.version = 4;
    header.ihl = sizeof header / 4;
    header.tos = service;
    header.ttl = kHopLimit;
    header.protocol = IPPROTO_TCP;
    std::memcpy(&header.saddr, flow.local.address.raw(), sizeof header.saddr);
    std::memcpy(&header.daddr, flow.remote.address.raw(), sizeof header.daddr);
    append(bytes, &header, sizeof header);
  } else {
    ip6_hdr header{};
    header.ip6_flow = htonl(6U << 28 | service << 20);
    header.ip6_plen = htons(payload);
    header.ip6_nxt = IPPROTO_TCP;
    header.ip6_hlim = kHopLimit;
    std::memcpy(&header.ip6_src, flow.local.address.raw(), sizeof header.ip6_src);
    std::memcpy(&header.ip6_dst, flow.remote.address.raw(), sizeof header.ip6_dst);
    append(bytes, &header, sizeof header);
  }
  return bytes;
}

base::Descriptor open_raw(int family, int protocol = IPPROTO_RAW) {
  return base::Descriptor(
      base::check(socket(family, SOCK_RAW | SOCK_CLOEXEC, protocol), "cannot open a raw socket"));
}

base::Descriptor open_steered(int family, const Steering& steering) {
  base::Descriptor raw = open_raw(family, family == AF_INET ? IPPROTO_RAW : IPPROTO_TCP);
  set_option(raw.get(), SOL_SOCKET, SO_MARK, steering.mark);
  set_option(raw.get(), SOL_SOCKET, SO_BINDTOIFINDEX, steering.interface);
  base::check(fchown(raw.get(), steering.uid, -1), "cannot give a socket to its user");
  // A transparent proxy's socket has an address that is not its namespace's.
  if (family == AF_INET) set_option(raw.get(), IPPROTO_IP, IP_TRANSPARENT, 1);
  if (family == AF_INET6) set_option(raw.get(), IPPROTO_IPV6, IPV6_TRANSPARENT, 1);
  if (family == AF_INET) set_option<int>(raw.get(), IPPROTO_IP, IP_TOS, steering.service);
  if (family == AF_INET6)
    set_option<int>(raw.get(), IPPROTO_IPV6, IPV6_TCLASS, steering.service & ~IPTOS_ECN_MASK);
  return raw;
}

Bytes whole_packet(const Flow& flow, const Segment& segment, uint8_t service = 0, Payload payload = {}) {
  const Bytes tcp = tcp_part(flow, segment, payload);
  Bytes packet = ip_header(flow, tcp.size(), service & ~IPTOS_ECN_MASK);
  append(packet, tcp.data(), tcp.size());
  return packet;
}

void send_packet(int raw, const Flow& flow, Bytes packet, std::span<uint8_t> control = {}) {
  sockaddr_storage name = Endpoint{flow.remote.address, 0}.name(flow.remote.address.family());
  iovec whole{packet.data(), packet.size()};
  const msghdr message{&name, sizeof name, &whole, 1, control.data(), control.size(), 0};
  base::check(sendmsg(raw, &message, MSG_DONTWAIT), "cannot send a segment to {}", flow.remote.text());
}

template <typename Body>
Bytes control_message(int level, int type, const Body& body) {
  const cmsghdr header{CMSG_LEN(sizeof body), level, type};
  Bytes bytes(CMSG_SPACE(sizeof body));
  std::memcpy(bytes.data(), &header, sizeof header);
  std::memcpy(bytes.data() + CMSG_LEN(0), &body, sizeof body);
  return bytes;
}

// The kernel does not read a packet's own header to choose its route.
Bytes route_from(const Address& source, uint32_t interface) {
  if (source.is_v4()) {
    in_pktinfo info{static_cast<int>(interface), {}, {}};
    std::memcpy(&info.ipi_spec_dst, source.raw(), sizeof info.ipi_spec_dst);
    return control_message(IPPROTO_IP, IP_PKTINFO, info);
  }
  in6_pktinfo info{{}, interface};
  std::memcpy(&info.ipi6_addr, source.raw(), sizeof info.ipi6_addr);
  return control_message(IPPROTO_IPV6, IPV6_PKTINFO, info);
}

void send_by_ipv6(const Flow& flow, const Segment& segment, int device, Payload payload) {
  const base::Descriptor raw = open_raw(AF_INET6, IPPROTO_TCP);
  set_option(raw.get(), SOL_SOCKET, SO_MARK, Injector::kMark);
  set_option(raw.get(), SOL_SOCKET, SO_BINDTOIFINDEX, device);
  set_option(raw.get(), IPPROTO_IPV6, IPV6_TRANSPARENT, 1);
  const sockaddr_storage from = Endpoint{flow.local.address, 0}.name(AF_INET6);
  base::check(bind(raw.get(), reinterpret_cast<const sockaddr*>(&from), sizeof from),
              "cannot stand in for {}", flow.local.text());
  send_packet(raw.get(), flow, tcp_part(flow, segment, payload));
}

}  // namespace

Injector::Injector(int family) : socket_(open_raw(family)) {
  base::check(setsockopt(socket_.get(), SOL_SOCKET, SO_MARK, &kMark, sizeof kMark), "cannot mark packets");
}

// The kernel makes a link-local header only for a given link.
void Injector::send(const Flow& flow, const Segment& segment, Payload payload) const {
  if (!flow.local.address.is_v4() && !flow.local.address.is_link_local())
    return send_by_ipv6(flow, segment, 0, payload);
  send_packet(socket_.get(), flow, whole_packet(flow, segment, 0, payload));
}

void deliver_from_peer(const Flow& flow, const Segment& segment, int device, Payload payload) {
  if (flow.local.address.is_v4()) return Injector(AF_INET).send(flow, segment, payload);
  send_by_ipv6(flow, segment, device, payload);
}

void Injectors::try_to_send(const Flow& flow, const Segment& segment) {
  const int family = flow.remote.address.family();
  const Injector& injector = by_family_.try_emplace(family, family).first->second;
  try {
    injector.send(flow, segment);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
  }
}

void Proxies::try_to_send(const Flow& flow, const Steering& steering, const Segment& keepalive) try {
  Segment sent = keepalive;
  if (!routes_) routes_.emplace();
  if (routes_->may_fork(flow.remote.address)) {
    sent.acknowledged -= kTooLittle;
    prompt(flow, steering.interface, keepalive);
  }
  send(flow, steering, sent);
} catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
}

void Proxies::try_to_plead(const Flow& flow, const Steering& steering, Segment keepalive) {
  keepalive.sequence -= kLongAgo;
  keepalive.acknowledged -= kTooLittle;
  keepalive.has_filler = true;
  try_to_send_unchanged(flow, steering, keepalive);
}

void Proxies::try_to_send_unchanged(const Flow& flow, const Steering& steering, const Segment& segment) try {
  send(flow, steering, segment);
} catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
}

void Proxies::send(const Flow& flow, const Steering& steering, const Segment& segment) {
  const std::pair wanted(flow.remote.address.family(), steering);
  if (wanted != made_for_) socket_ = open_steered(wanted.first, steering);
  made_for_ = wanted;
  Bytes control = route_from(flow.local.address, steering.interface);
  send_packet(
      socket_.get(), flow,
      wanted.first == AF_INET ? whole_packet(flow, segment, steering.service) : tcp_part(flow, segment),
      control);
}

// With a keepalive in its peer's name, as the namespace's own firewall expects one. That acknowledges too
// little as well, so the socket never takes it for news of its peer.
void Proxies::prompt(const Flow& flow, uint32_t interface, const Segment& keepalive) try {
  if (!firewall_) {
    netns_ = base::current_netns();
    firewall_.emplace(netns_.get());
  }
  const std::optional<Conntrack::Entry> entry = firewall_->find(flow);
  deliver_from_peer((entry ? entry->beyond : flow).reversed(),
                    {Segment::kAck, keepalive.acknowledged - 1, keepalive.sequence + 1 - kTooLittle, 1},
                    static_cast<int>(interface));
} catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
}

}  // namespace nearwire::sockets
