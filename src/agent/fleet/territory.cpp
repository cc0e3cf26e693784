#include "agent/fleet/territory.hpp"

#include <fcntl.h>
#include <sodium.h>

#include <algorithm>
#include <system_error>

#include "agent/fleet/transport.hpp"
#include "base/error.hpp"
#include "base/netns.hpp"
#include "sockets/diag.hpp"
#include "sockets/segment.hpp"

namespace nearwire::fleet {
namespace {

using sockets::Diag;
using sockets::Flow;
using sockets::Redirections;

constexpr size_t kPingBytes = 8;

Flow through(const Redirections& translations, const Flow& flow) {
  const auto found = translations.find(flow);
  return found == translations.end() ? flow : found->second;
}

void add_service_addresses(std::set<Address>& peers, const Redirections& translations) {
  for (const auto& [asked, given] : translations) {
    if (peers.contains(given.remote.address)) peers.insert(asked.remote.address);
  }
}

// A hand-back restarts a socket's counters and clocks, may give it one made-up segment, and then probes its
// peer. Any other socket has had a segment for its handshake, and one for each FIN received or acknowledged.
// An urgent byte takes one more. A true peer that sent bytes in so few segments has acknowledged a SYN.
bool is_rebuilt_and_unanswered(const sockets::TcpSocket& socket) {
  using enum sockets::State;
  if (socket.state == kSynSent || socket.state == kSynReceived) return false;
  const uint32_t for_fin = socket.state == kEstablished || socket.state == kFinWait1 ? 0 : 1;
  const bool has_no_syn = socket.info.tcpi_bytes_acked == (socket.state == kFinWait2 ? 1 : 0);
  const uint32_t for_urgent = socket.info.tcpi_data_segs_in == 1 && has_no_syn ? 1 : 0;
  return socket.info.tcpi_segs_in <= for_fin + for_urgent;
}

}  // namespace

Territory::Territory(int netns)
    : netns_(base::check(fcntl(netns, F_DUPFD_CLOEXEC, 0), "cannot hold a VM's namespace")),
      diag_(base::in_netns(netns, [] { return std::make_unique<Diag>(); })),
      services_(netns_.get()),
      ping_payload_(kPingBytes, '\0'),
      crash_mark_(netns_.get()) {
  randombytes_buf(ping_payload_.data(), ping_payload_.size());
}

Territory::~Territory() = default;

SocketListing Territory::list(const SweepPlanner::SweepScope& scope, const Redirections& by_host) {
  const Redirections by_vm = services_.redirections();
  std::set<Address> peers = scope.peers;
  add_service_addresses(peers, by_host);
  add_service_addresses(peers, by_vm);
  if (scope.everything || peers.size() > Diag::kMostPeers) peers.clear();

  SocketListing listing{.began = steady_now(), .sockets = {}, .ping_answers = {}};
  for (const auto& [family, pinger] : pingers_) {
    pinger.receive([&](const Address& from, std::string_view payload) {
      if (payload == ping_payload_) listing.ping_answers[from] = pings_read_;
    });
  }
  pings_read_ = listing.began;
  diag_->visit(true, std::vector(peers.begin(), peers.end()), [&](const sockets::TcpSocket& socket) {
    if (socket.info.tcpi_state == 0) return;  // the stub of one that was closed, and awaits its peer's FIN
    const bool connecting = socket.state == sockets::State::kSynSent;
    const Time silence(std::min(socket.info.tcpi_last_ack_recv, socket.info.tcpi_last_data_recv));
    listing.sockets.push_back({socket.flow, socket.cookie, socket.interface,
                               through(by_host, through(by_vm, socket.flow)).remote.address,
                               connecting || is_rebuilt_and_unanswered(socket)
                                   ? std::nullopt
                                   : std::optional(listing.began - silence),
                               connecting});
  });
  listing.lag = steady_now() - listing.began;
  return listing;
}

size_t Territory::carry_out(const SweepOrders& orders) {
  if (!orders.resets.empty()) crash_mark_.note_loss(steady_now());
  std::vector<sockets::SocketName> names;
  names.reserve(orders.resets.size());
  for (const ListedSocket* socket : orders.resets)
    names.push_back({socket->flow, socket->cookie, socket->interface});
  const size_t reset = diag_->destroy(names);
  if (!orders.questions.empty() || !orders.pings.empty() || !orders.challenges.empty()) send_packets(orders);
  return reset;
}

// A packet that cannot be sent is as good as lost: the VM may be between two links.
void Territory::send_packets(const SweepOrders& orders) {
  const base::NetnsVisit visit(netns_.get());
  std::map<int, sockets::Injector> injectors;
  const auto send_stray_syn = [&](const Flow& flow) {
    const int family = flow.remote.address.family();
    const sockets::Injector& injector = injectors.try_emplace(family, family).first->second;
    try {
      injector.challenge(flow);
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
    }
  };
  for (const ListedSocket* socket : orders.questions) send_stray_syn(socket->flow);
  for (const Address& peer : orders.pings)
    pingers_.try_emplace(peer.family(), peer.family()).first->second.send(peer, ping_payload_);
  for (const ListedSocket* socket : orders.challenges) send_stray_syn(socket->flow.reversed());
}

}  // namespace nearwire::fleet
