#include "agent/reports/links.hpp"

namespace nearwire::agent {
namespace {

using sockets::rise;
using traffic::Sent;

struct Key {
  sockets::Address peer;
  uint16_t port;  // the server's
  bool is_client;
  std::string_view reason;
  std::optional<sockets::Address> seen_as{};  // as in Link

  auto operator<=>(const Key&) const = default;  // NOLINT(modernize-use-nullptr)
};

// Both ends must name the same port. A client's agent can follow a connection as far as the server's
// namespace, so the port is the one that arrives there, before any redirection to a sidecar. Within one
// namespace, it follows the connection all the way.
Key key_of(const sockets::Flow& flow, const sockets::Translation& translation, const Closings& closings,
           std::string_view reason) {
  const auto& [own, peer] = translation.as_peer_knows;
  if (closings.has_accepted(flow)) {
    const bool is_inside = flow.local.address.is_loopback() || peer.address == flow.local.address;
    return {peer.address, (is_inside ? flow : translation.outside).local.port, false, reason};
  }
  const bool is_masqueraded = own.address != flow.local.address;
  return {peer.address, peer.port, true, reason, is_masqueraded ? std::optional(own.address) : std::nullopt};
}

Sent sent_in(const sockets::Amount& amount, uint32_t segment_bytes) {
  return {static_cast<double>(amount.bytes), sockets::messages_in(amount, segment_bytes)};
}

uint64_t beyond(uint64_t whole, uint64_t part) {
  return whole - std::min(whole, part);
}

}  // namespace

VmReading::VmReading(const std::vector<ListedConnection>& listed, const TrafficMeter::Sent& totals)
    : totals_(totals) {
  connections_.reserve(listed.size());
  for (const auto& [socket, account, why] : listed) {
    connections_.push_back({socket.cookie,
                            socket.flow,
                            {socket.outside, socket.translated},
                            why.cause,
                            {socket.sent, socket.segments},
                            socket.received,
                            socket.segment_bytes,
                            account.ring_writes,
                            account.ring_sent});
  }
}

traffic::VmSample VmReading::since(const VmReading& earlier, const Closings& closings) const {
  std::unordered_map<uint64_t, Connection> by_cookie;
  for (const Connection& each : earlier.connections_) by_cookie[each.cookie] = each;
  std::map<Key, traffic::Link> links;
  sockets::Amount seen_on_tcp;
  double seen_on_rings = 0;
  for (const Connection& now : connections_) {
    const Connection& then = by_cookie[now.cookie];
    const sockets::Amount on_tcp{rise(then.on_tcp.bytes, now.on_tcp.bytes),
                                 rise(then.on_tcp.segments, now.on_tcp.segments)};
    seen_on_tcp += on_tcp;
    const Key key = key_of(now.flow, now.translation, closings, text_of(now.cause).code);
    if (on_tcp.bytes > 0) links[key].sent += sent_in(on_tcp, now.segment_bytes);
    if (const uint64_t answered = rise(then.received_bytes, now.received_bytes); key.seen_as && answered > 0)
      links[key].answered_bytes += static_cast<double>(answered);
    if (now.ring_bytes <= then.ring_bytes) continue;
    const auto bytes = static_cast<double>(now.ring_bytes - then.ring_bytes);
    seen_on_rings += bytes;
    links[key_of(now.flow, now.translation, closings, "")].sent +=
        {bytes, std::min<double>(now.ring_writes - then.ring_writes, bytes)};
  }
  for (const auto& [flow, translation] : closings.flows) {
    links[key_of(flow, translation, closings, text_of(Cause::kUnseen).code)].closed_in_a_minute +=
        closings.each_stands_for;
  }

  traffic::VmSample sample;
  sample.seconds = std::chrono::duration<double>(taken_ - earlier.taken_).count();
  const auto all_on_rings = static_cast<double>(beyond(totals_.ring_bytes, earlier.totals_.ring_bytes));
  for (auto& [key, link] : links) {
    const auto& [address, port, is_client, reason, seen_as] = key;
    // The connections on rings that have closed meanwhile are taken to be like those that have not.
    const Sent sent = reason.empty() ? link.sent * (all_on_rings / seen_on_rings) : link.sent;
    sample.links.push_back({address.text(), port, is_client, std::string(reason), sent,
                            link.closed_in_a_minute, seen_as ? seen_as->text() : "", link.answered_bytes});
  }
  // The totals are read a moment apart from the connections, which matters little if some have closed.
  if (totals_.opened != earlier.totals_.opened || connections_.size() < earlier.connections_.size()) {
    sample.unseen =
        sent_in({beyond(beyond(totals_.tcp.bytes, earlier.totals_.tcp.bytes), seen_on_tcp.bytes),
                 beyond(beyond(totals_.tcp.segments, earlier.totals_.tcp.segments), seen_on_tcp.segments)},
                sockets::kUsualSegmentBytes);
  }
  return sample;
}

}  // namespace nearwire::agent
