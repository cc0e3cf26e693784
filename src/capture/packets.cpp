#include "capture/packets.hpp"

#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/tcp.h>

#include <cstring>

namespace nearwire::capture {
namespace {

template <typename T>
void put(std::string& to, const T& value) {
  to.append(reinterpret_cast<const char*>(&value), sizeof value);
}

// The checksums are 0, as on a link that offloads them.
void put_packet(std::string& to, int64_t time, const sockets::Flow& flow, uint8_t flags, uint32_t sequence,
                uint32_t acknowledged, std::string_view payload = {}) {
  const auto& [source, target] = flow;
  const size_t length = sizeof(tcphdr) + payload.size();
  put(to, time);
  put(to, uint64_t{(source.address.is_v4() ? sizeof(iphdr) : sizeof(ip6_hdr)) + length});
  if (source.address.is_v4()) {
    iphdr ip{};
    ip.version = IPVERSION;
    ip.ihl = sizeof ip / 4;
    ip.tot_len = htons(sizeof ip + length);
    ip.ttl = IPDEFTTL;
    ip.protocol = IPPROTO_TCP;
    std::memcpy(&ip.saddr, source.address.raw(), sizeof ip.saddr);
    std::memcpy(&ip.daddr, target.address.raw(), sizeof ip.daddr);
    put(to, ip);
  } else {
    ip6_hdr ip{};
    ip.ip6_vfc = 6 << 4;
    ip.ip6_plen = htons(length);
    ip.ip6_hlim = IPDEFTTL;
    ip.ip6_nxt = IPPROTO_TCP;
    std::memcpy(&ip.ip6_src, source.address.bytes.data(), sizeof ip.ip6_src);
    std::memcpy(&ip.ip6_dst, target.address.bytes.data(), sizeof ip.ip6_dst);
    put(to, ip);
  }
  tcphdr tcp{};
  tcp.th_sport = htons(source.port);
  tcp.th_dport = htons(target.port);
  tcp.th_seq = htonl(sequence);
  tcp.th_ack = htonl(acknowledged);
  tcp.th_off = sizeof tcp / 4;
  tcp.th_flags = flags;
  tcp.th_win = htons(UINT16_MAX);
  put(to, tcp);
  to += payload;
}

}  // namespace

void Packets::add(const Transfer& transfer, int64_t time, std::string& to) {
  Direction& out = directions_[transfer.flow];
  Direction& in = directions_[transfer.flow.reversed()];
  // A handshake tells who is the client, and parts this connection from an earlier one with its ports.
  const bool is_first = out.cookie == 0 && in.cookie == 0;
  if (is_first || (out.cookie != 0 && out.cookie != transfer.cookie)) {
    const auto first = static_cast<uint32_t>(++connections << 12);
    const sockets::Flow dialled = transfer.has_dialled ? transfer.flow : transfer.flow.reversed();
    put_packet(to, time, dialled, TH_SYN, first, 0);
    put_packet(to, time, dialled.reversed(), TH_SYN | TH_ACK, first, first + 1);
    out = in = {first + 1, 0, {}};
  }
  out.cookie = transfer.cookie;
  Direction& own = transfer.is_write ? out : in;
  if (own.is_from_writes.value_or(transfer.is_write) != transfer.is_write) return;
  own.is_from_writes = transfer.is_write;
  own.sequence += transfer.dropped_before;
  (transfer.bytes.empty() ? unseen_bytes : bytes) += transfer.length;
  if (!transfer.bytes.empty()) {
    put_packet(to, time, transfer.is_write ? transfer.flow : transfer.flow.reversed(), TH_ACK | TH_PUSH,
               own.sequence, (transfer.is_write ? in : out).sequence, transfer.bytes);
  }
  own.sequence += transfer.length;
}

}  // namespace nearwire::capture
