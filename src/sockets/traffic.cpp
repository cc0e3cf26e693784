#include "sockets/traffic.hpp"

#include <fcntl.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/error.hpp"
#include "base/netns.hpp"
#include "sockets/diag.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::sockets {
namespace {

constexpr int64_t kIpv4Header = 20;
constexpr int64_t kIpv6Header = 40;
constexpr int64_t kUdpHeader = 8;
constexpr int64_t kTcpHeader = 32;  // with timestamps, which Linux uses by default
constexpr int64_t kMoreInSyn = 8;
constexpr uint64_t kLargestPacket = 65536;

// Returns what a count has risen by beyond `seen`, and remembers in `ahead` if `seen` was the larger.
uint64_t excess(int64_t counted, uint64_t seen, int64_t& ahead) {
  const int64_t difference = counted - static_cast<int64_t>(seen) - ahead;
  ahead = std::clamp<int64_t>(-difference, 0, static_cast<int64_t>(seen));
  return std::max<int64_t>(difference, 0);
}

// Bytes that the sender's own namespace refuses count as sent, but stay unsent though the window is open.
bool is_stuck(const tcp_info& info) {
  return info.tcpi_retransmits > 1 ||
         (info.tcpi_unacked == 0 && info.tcpi_notsent_bytes != 0 && info.tcpi_snd_wnd >= info.tcpi_snd_mss &&
          info.tcpi_bytes_sent - info.tcpi_bytes_retrans > info.tcpi_bytes_acked);
}

uint32_t quiet_ms(const tcp_info& info) {
  return info.tcpi_unacked != 0 || info.tcpi_notsent_bytes != 0
             ? UINT32_MAX
             : std::min(info.tcpi_last_data_sent, info.tcpi_last_data_recv);
}

}  // namespace

double messages_in(const Amount& amount, uint32_t segment_bytes) {
  const auto segments = static_cast<double>(amount.segments);
  const double room = segments - static_cast<double>(amount.bytes) / std::max(segment_bytes, 1U);
  return std::clamp(2 * room, std::min(segments, 1.0), segments);
}

Translation Translator::translate(const Flow& flow) {
  if (!firewalls_) {
    const base::Descriptor host = base::current_netns();
    auto& [own, hosts] = firewalls_.emplace();
    if (own.emplace(netns_).is_empty()) own.reset();
    if (hosts.emplace(host.get()).is_empty()) hosts.reset();
  }
  const auto beyond = [](std::optional<Conntrack>& firewall, const Flow& before) {
    const auto entry = firewall ? firewall->find(before) : std::nullopt;
    return entry ? entry->beyond : before;
  };
  const Flow outside = beyond(firewalls_->front(), flow);
  return {outside, beyond(firewalls_->back(), outside)};
}

TrafficReader::TrafficReader(int netns)
    : netns_(base::check(fcntl(netns, F_DUPFD_CLOEXEC, 0), "cannot hold a network namespace")) {}

TrafficReader::Counts TrafficReader::read_counts() {
  Counters of = counters_of_netns(netns_.get());
  const int64_t forwarded = of["IpForwDatagrams"] + of["Ip6OutForwDatagrams"];
  newly_forwarded_ = forwarded - std::exchange(forwarded_, forwarded);

  // These count a packet before segmentation offload splits it, and so with one header.
  const int64_t packets = of["IpOutRequests"] + of["Ip6OutRequests"];
  const int64_t datagrams = of["UdpOutDatagrams"] + of["Udp6OutDatagrams"];
  const int64_t opened = of["TcpActiveOpens"] + of["TcpPassiveOpens"];
  const int64_t headers = of["IpOutRequests"] * kIpv4Header + of["Ip6OutRequests"] * kIpv6Header +
                          datagrams * kUdpHeader + (packets - datagrams) * kTcpHeader + opened * kMoreInSyn;
  return {of["IpExtOutOctets"] + of["Ip6OutOctets"] - headers, of["TcpExtTCPOrigDataSent"], datagrams,
          opened};
}

Amount TrafficReader::estimate_unseen(const Counts& now, const Amount& seen) {
  const uint64_t bytes = excess(now.payload_bytes - counts_->payload_bytes, seen.bytes, bytes_ahead_);
  const uint64_t segments = excess(now.tcp_segments - counts_->tcp_segments, seen.segments, segments_ahead_);
  if (segments == 0) return {};
  // Nothing counts UDP's bytes apart, so a datagram is taken to be as large as a segment.
  const auto datagrams = static_cast<double>(now.udp_datagrams - counts_->udp_datagrams);
  const double share = static_cast<double>(segments) / (static_cast<double>(segments) + datagrams);
  // About as many connections have closed as were opened, each with a FIN.
  const uint64_t fins = std::min<uint64_t>(now.opened - counts_->opened, segments);
  Amount unseen{static_cast<uint64_t>(static_cast<double>(bytes) * share), segments - fins};
  // The count of bytes includes those that were routed for others. The count of segments does not.
  if (newly_forwarded_ != 0) {
    const uint64_t each = seen.segments != 0 ? seen.bytes / seen.segments : 0;
    const uint64_t surely_own = unseen.bytes - std::min(unseen.bytes, newly_forwarded_ * kLargestPacket);
    unseen.bytes =
        std::clamp(unseen.segments * std::max<uint64_t>(each, kUsualSegmentBytes), surely_own, unseen.bytes);
  }
  return unseen;
}

void TrafficReader::translate(std::vector<Traffic::Connection>& connections) {
  Translator translator(netns_.get());
  for (Traffic::Connection& connection : connections) {
    std::optional<Translation>& translated = known_.at(connection.cookie).translated;
    if (!translated) translated = translator.translate(connection.flow);
    connection.outside = translated->outside;
    connection.translated = translated->as_peer_knows;
  }
}

TrafficReader::Counts TrafficReader::progress() const {
  Counts counts = counts_.value_or(Counts());
  counts.payload_bytes += bytes_ahead_;
  counts.tcp_segments += segments_ahead_;
  return counts;
}

Traffic TrafficReader::read(Scope scope) {
  const Counts now = read_counts();
  // Listing connections walks a table that is large even when it is empty.
  const bool is_idle = now.tcp_segments == (knows_connections_ ? counts_->tcp_segments : 0);
  Traffic traffic;
  if (scope == Scope::kNone || (is_idle && scope == Scope::kSenders)) {
    if (counts_) traffic.unseen = estimate_unseen(now, {});
    counts_ = now;
    knows_connections_ = is_idle;
    return traffic;
  }
  Amount seen;
  std::unordered_map<uint64_t, Known> known;
  for (const TcpSocket& socket : base::in_netns(netns_.get(), [] { return Diag(); }).list(true)) {
    const tcp_info& info = socket.info;
    const Amount sent{info.tcpi_bytes_sent - info.tcpi_bytes_retrans,
                      info.tcpi_data_segs_out - std::min(info.tcpi_data_segs_out, info.tcpi_total_retrans)};
    const Known& before = known_[socket.cookie];
    Amount recent;
    // A socket that has been closed may linger as a stub with no counters.
    if (knows_connections_ && info.tcpi_state != 0) {
      recent = {rise(before.sent.bytes, sent.bytes), rise(before.sent.segments, sent.segments)};
      seen += {recent.bytes + rise(before.resent_bytes, info.tcpi_bytes_retrans), recent.segments};
    }
    // A socket can be listed twice, if others close meanwhile.
    if (!known.emplace(socket.cookie, Known{sent, info.tcpi_bytes_retrans, before.translated}).second)
      continue;
    if (scope == Scope::kSenders && recent.bytes == 0) continue;
    traffic.connections.push_back(
        {socket.flow, socket.flow, socket.cookie, socket.state == State::kEstablished, socket.inode,
         sent.bytes, info.tcpi_bytes_received, recent, socket.interface, sent.segments, info.tcpi_snd_mss,
         info.tcpi_data_segs_in, is_stuck(info), quiet_ms(info)});
  }
  known_ = std::move(known);
  knows_connections_ = true;
  translate(traffic.connections);
  if (counts_) traffic.unseen = estimate_unseen(now, seen);
  if (counts_) traffic.opened = now.opened - counts_->opened;
  // What open connections send during the first listing is in their own counts, and must not seem unseen.
  counts_ = counts_ ? now : read_counts();
  return traffic;
}

}  // namespace nearwire::sockets
