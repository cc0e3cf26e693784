#include "agent/fleet/territory.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <sodium.h>

#include "agent/fleet/transport.hpp"
#include "base/error.hpp"
#include "base/netns.hpp"
#include "protocol/wire/crash_mark.hpp"
#include "sockets/segment.hpp"

namespace nearwire::fleet {
namespace {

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

}  // namespace

Territory::Territory(int netns)
    : netns_(base::check(fcntl(netns, F_DUPFD_CLOEXEC, 0), "cannot hold a VM's namespace")),
      table_(netns_.get()),
      services_(netns_.get()),
      ping_payload_(kPingBytes, '\0') {
  randombytes_buf(ping_payload_.data(), ping_payload_.size());
}

SocketListing Territory::list(const SweepPlanner::SweepScope& scope, const Redirections& by_host) {
  const Redirections by_vm = services_.redirections();
  std::set<Address> peers = scope.peers;
  add_service_addresses(peers, by_host);
  add_service_addresses(peers, by_vm);
  if (scope.everything) peers.clear();

  SocketListing listing{.began = steady_now(), .sockets = {}, .ping_answers = {}};
  for (const auto& [family, pinger] : pingers_) {
    pinger.receive([&](const Address& from, std::string_view payload) {
      if (payload == ping_payload_) listing.ping_answers[from] = pings_read_;
    });
  }
  pings_read_ = listing.began;
  listing.sockets = table_.list(peers, listing.began);
  for (ListedSocket& socket : listing.sockets)
    socket.peer = through(by_host, through(by_vm, socket.flow)).remote.address;
  listing.lag = steady_now() - listing.began;
  return listing;
}

size_t Territory::carry_out(const SweepOrders& orders) {
  if (!orders.resets.empty() && !is_marked_) set_crash_mark();
  const size_t reset = table_.reset(orders.resets);
  if (!orders.questions.empty() || !orders.pings.empty() || !orders.challenges.empty()) send_packets(orders);
  return reset;
}

// Without the mark a program still gets an error, so no failure here holds up a reset.
void Territory::set_crash_mark() {
  const base::Descriptor sender(base::in_netns(
      netns_.get(), [] { return socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_ICMP); }));
  constexpr uint8_t kType = wire::kCrashMarkType;
  const std::array<uint8_t, 8> message{kType, 0, static_cast<uint8_t>(~kType), 0xff};  // with its checksum
  // Unlike 127.0.0.1, this address needs no route. So the message is counted even if the loopback is down.
  const sockaddr_storage loopback = Endpoint{Address::parse("0.0.0.0"), 0}.name(AF_INET);
  is_marked_ = sendto(sender.get(), message.data(), message.size(), 0,
                      reinterpret_cast<const sockaddr*>(&loopback), sizeof loopback) > 0;
}

void Territory::send_packets(const SweepOrders& orders) {
  const base::NetnsVisit visit(netns_.get());
  sockets::Injectors injectors;
  const auto send_stray_syn = [&](const Flow& flow) {
    injectors.try_to_send(flow, {.flags = sockets::Segment::kSyn});
  };
  for (const ListedSocket* socket : orders.questions) send_stray_syn(socket->flow);
  for (const Address& peer : orders.pings)
    pingers_.try_emplace(peer.family(), peer.family()).first->second.send(peer, ping_payload_);
  for (const ListedSocket* socket : orders.challenges) send_stray_syn(socket->flow.reversed());
}

}  // namespace nearwire::fleet
