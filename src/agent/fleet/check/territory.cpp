#include "agent/fleet/check/territory.hpp"

#include <netinet/in.h>
#include <sodium.h>

#include <algorithm>
#include <cstring>

#include "agent/fleet/check/multipath.hpp"
#include "agent/fleet/transport.hpp"
#include "base/error.hpp"
#include "base/netns.hpp"
#include "protocol/wire/crash_mark.hpp"
#include "sockets/namespaces.hpp"
#include "sockets/segment.hpp"
#include "sockets/sequences.hpp"

namespace nearwire::fleet {
namespace {

using sockets::Flow;
using sockets::Redirections;
using sockets::Segment;

constexpr size_t kPingBytes = 8;
constexpr Segment kStraySyn{.flags = Segment::kSyn};

// A connection that is asked about has been silent, so its ends' numbers are close.
constexpr uint32_t kMostApart = 1 << 20;

bool is_near(uint32_t one, uint32_t other) {
  return one - other + kMostApart <= 2 * kMostApart;
}

// A miss would keep the keepalives coming. An end that still awaits the handshake's last packet answers each
// with a time stamp whose echo it then refuses, since Linux 6.15.
void find_half_open(SocketTable& table, const std::vector<SocketQuery*>& missing) {
  std::set<Flow> unconfirmed;
  for (const SocketQuery* query : missing) {
    if (query->is_unconfirmed) unconfirmed.insert(query->flow.reversed());
  }
  const std::set<Flow> half_open = table.half_open_among(std::move(unconfirmed));
  for (SocketQuery* query : missing) {
    if (query->is_unconfirmed && half_open.contains(query->flow.reversed()))
      query->state = SocketQuery::State::kPresent;
  }
}

// A translation on the way may have changed either end. A socket that has kept one is known by its numbers.
void find_translated(const std::vector<ListedSocket>& all, const std::vector<SocketQuery*>& missing) {
  std::set<Endpoint> ends;
  for (const SocketQuery* query : missing) ends.insert({query->flow.local, query->flow.remote});
  std::set<Flow> flows;
  std::multimap<uint32_t, sockets::Sequences> by_stretch;  // of what each expects
  for (const ListedSocket& socket : all) {
    if (!ends.contains(socket.flow.local) && !ends.contains(socket.flow.remote)) continue;
    flows.insert(socket.flow.reversed());
    if (const auto numbers = sockets::read_sequences(socket.flow, socket.interface))
      by_stretch.emplace(numbers->expected / kMostApart, *numbers);
  }
  for (SocketQuery* query : missing) {
    bool found = flows.contains(query->flow);
    for (const uint32_t shift : {0U, kMostApart, -kMostApart}) {
      const auto [first, last] = by_stretch.equal_range((query->unacknowledged + shift) / kMostApart);
      found |= std::any_of(first, last, [&](const auto& entry) {
        return is_near(entry.second.unacknowledged, query->expected);
      });
    }
    if (found) query->state = SocketQuery::State::kPresent;
  }
}

bool delivers(const ListedSocket& socket) {
  return !socket.held && socket.has_bytes_to_send;
}

sockets::Steering steering_of(const ListedSocket& socket) {
  return {socket.interface, socket.mark, socket.uid, socket.service};
}

Segment keepalive_for(const sockets::Sequences& numbers) {
  return {Segment::kAck, numbers.unacknowledged - 1, numbers.expected, 1};
}

DeadConnections::Beginnings beginnings_of(const sockets::Sequences& numbers) {
  return {numbers.unacknowledged - numbers.acknowledged, numbers.expected - numbers.received};
}

void add_service_addresses(std::set<Address>& peers, const Redirections& translations) {
  for (const auto& [asked, given] : translations) {
    if (peers.contains(given.remote.address)) peers.insert(asked.remote.address);
  }
}

}  // namespace

Territory::Territory(std::shared_ptr<Translator> vm)
    : vm_(std::move(vm)), table_(netns()), ping_payload_(kPingBytes, '\0') {
  randombytes_buf(ping_payload_.data(), ping_payload_.size());
}

SocketListing Territory::list(const SweepPlanner::SweepScope& scope, const Redirections& by_host) {
  const Translator::Table by_vm = vm_->read_after(kForever);
  std::set<Address> peers = scope.peers;
  add_service_addresses(peers, by_host);
  add_service_addresses(peers, *by_vm);
  if (scope.everything) peers.clear();

  SocketListing listing{.began = steady_now(), .sockets = {}, .ping_answers = {}};
  for (const auto& [family, pinger] : pingers_) {
    pinger.receive([&](const Address& from, std::string_view payload) {
      Time asked{};
      if (payload.size() != kPingBytes + sizeof asked || !payload.starts_with(ping_payload_)) return;
      std::memcpy(&asked, &payload[kPingBytes], sizeof asked);
      listing.ping_answers[from] = pings_read_;
      if (asked <= listing.began) listing.ping_questions[from] = asked;
    });
  }
  pings_read_ = listing.began;
  listing.sockets = table_.list(peers, listing.began);
  for (ListedSocket& socket : listing.sockets) {
    socket.beyond = beyond(*by_vm, by_host, socket.flow);
    socket.peer = socket.beyond.remote.address;
  }
  listing.is_unplugged = [this, known = std::optional<bool>()]() mutable {
    if (!known) known = were_questions_stopped();
    return *known;
  };
  listing.lag = steady_now() - listing.began;
  return listing;
}

// An error must not wait for a look at the carrier, so that is left out if a packet has gone by the only link
// in use. One that is stacked on another, as a bridge is, counts packets that go nowhere.
bool Territory::were_questions_stopped() const {
  if (!sent_) return false;
  return !shows_carrier(*sent_, sockets::packets_sent(netns())) && sockets::is_unplugged(netns());
}

bool Territory::shows_carrier(const Packets& before, const Packets& after) {
  return after != before &&
         std::ranges::count_if(after, [](const auto& link) { return link.second != 0; }) == 1;
}

// A look waits for a lock of the whole machine's, and an error waits for the last of several replies. So one
// look serves them all, while packets go on leaving.
Territory::Links& Territory::look_at_links() {
  Packets sent = sockets::packets_sent(netns());
  if (links_.is_unplugged || steady_now() >= links_.seen + kErrorDue || !shows_carrier(links_.sent, sent)) {
    links_ = {.is_unplugged = sockets::is_unplugged(netns())};
    if (!links_.is_unplugged) {
      links_.is_gateway = sockets::passes_traffic_on(netns());
      links_.addresses = sockets::addresses_of_netns(netns(), sockets::Reach::kAny);
      links_.seen = steady_now();
    }
  }
  links_.sent = std::move(sent);
  return links_;
}

size_t Territory::carry_out(const SweepOrders& orders) {
  if (!orders.resets.empty() && !is_marked_) set_crash_mark();
  const size_t reset = table_.reset(orders.resets);
  std::set<uint32_t> multipath;
  for (const ListedSocket* socket : orders.resets) {
    if (socket->multipath != 0) multipath.insert(socket->multipath);
  }
  if (!multipath.empty()) end_multipath_sockets(netns(), std::move(multipath));
  if (!orders.questions.empty() || !orders.pings.empty() || !orders.challenges.empty()) send_packets(orders);
  return reset;
}

std::vector<SocketQuery> Territory::silence(
    const Sparing& spare, std::vector<DeadConnections::Beginnings>* had,
    const std::function<void(const std::vector<ListedSocket>&)>& show) {
  const std::vector<ListedSocket> all = table_.list({}, steady_now());
  std::vector<const ListedSocket*> held = held_among(all);
  if (spare) spare(netns(), held);
  if (had != nullptr) {
    const base::NetnsVisit visit(netns());
    const auto note = [&](const ListedSocket& socket) {
      had->push_back(DeadConnections::hash_of_ends(socket.flow));
      if (const auto numbers = sockets::read_sequences(socket.flow, socket.interface))
        had->push_back(beginnings_of(*numbers));
    };
    for (const ListedSocket* socket : held) note(*socket);
    for (const ListedSocket& socket : all) {
      if (!socket.held) note(socket);
    }
  }
  if (show) show(all);
  table_.reset(held);
  if (spare) return {};
  std::vector<SocketQuery> words;
  std::set<std::pair<Address, Address>> told;
  for (const ListedSocket& socket : all) {
    if (told.emplace(socket.flow.local.address, socket.peer).second)
      words.push_back({.state = SocketQuery::State::kSilenced, .flow = socket.flow});
  }
  return words;
}

bool Territory::shows_every_connection() const {
  sockets::Counters counters = sockets::counters_of_netns(netns());
  // A packet for an address that the kernel lacks is a sandbox's, which has a stack of its own.
  constexpr std::array kTraces{"IpForwDatagrams",     "Ip6OutForwDatagrams", "IpInAddrErrors",
                               "Ip6InAddrErrors",     "TcpEstabResets",      "TcpExtTCPDeferAcceptDrop",
                               "TcpExtTCPAbortOnData"};
  return sockets::bpf_refusal() == 0 &&
         std::ranges::all_of(kTraces, [&](const char* name) { return counters[name] == 0; }) &&
         !sockets::has_bridge(netns());
}

bool Territory::has_bytes_left() {
  return std::ranges::any_of(table_.list({}, steady_now()), delivers);
}

bool Territory::has_closed_sockets() {
  return !std::ranges::all_of(table_.list({}, steady_now()), &ListedSocket::held);
}

bool Territory::has_carrier() const {
  return sockets::has_running_link(netns()) && sockets::has_carrier(netns()) == true;
}

std::vector<SocketQuery> Territory::queries_about(const SweepOrders& orders, Time now) {
  if (orders.queries.empty() && orders.queries_of_dead.empty()) return {};
  const base::NetnsVisit visit(netns());
  std::vector<SocketQuery> queries;
  for (const ListedSocket* socket : orders.queries_of_dead) {
    const auto numbers = sockets::read_sequences(socket->flow, socket->interface);
    if (!numbers) continue;
    const auto [sent, received] = beginnings_of(*numbers);
    queries.push_back({.state = SocketQuery::State::kAskedOfDead,
                       .flow = socket->beyond,
                       .unacknowledged = sent,
                       .expected = received,
                       .cookie = socket->cookie,
                       .asked = now});
  }
  for (const ListedSocket* socket : orders.queries) {
    if (const auto numbers = sockets::read_sequences(socket->flow, socket->interface))
      queries.push_back({.flow = socket->beyond,
                         .unacknowledged = numbers->unacknowledged,
                         .expected = numbers->expected,
                         .is_unconfirmed = socket->is_unconfirmed,
                         .cookie = socket->cookie,
                         .asked = now});
  }
  return queries;
}

std::vector<SocketQuery> Territory::replies_to(std::vector<SocketQuery> queries) {
  using enum SocketQuery::State;
  if (queries.empty() || sockets::bpf_refusal() != 0) return {};
  base::in_netns(netns(), [&] {
    for (SocketQuery& query : queries)
      query.state = sockets::read_sequences(query.flow.reversed(), 0) ? kPresent : kGone;
  });
  if (std::ranges::all_of(queries, [](const SocketQuery& query) { return query.state == kPresent; }))
    return queries;
  // In a pause, no keepalive could show that a miss is wrong.
  Links& links = look_at_links();
  if (links.is_unplugged) {
    std::erase_if(queries, [](const SocketQuery& query) { return query.state == kGone; });
    return queries;
  }
  const bool is_gateway = links.is_gateway;
  // A reading walks the machine's whole table, in turn with every other. So a repeated query gets the last
  // one.
  bool is_new = false;
  for (const SocketQuery& query : queries)
    is_new |= query.state == kGone && links.missed.insert(query.flow).second;
  if (is_new) links.last_new_miss = steady_now() - 1ms;
  const Redirections passed_on = is_gateway ? Redirections() : *vm_->read_after(links.last_new_miss);
  const bool has_sent_cookies = sockets::counters_of_netns(netns())["TcpExtSyncookiesSent"] != 0;
  const std::vector<std::string>& own = links.addresses;
  std::vector<SocketQuery*> missing;
  for (SocketQuery& query : queries) {
    if (query.state != kGone) continue;
    if (is_gateway || passed_on.contains(query.flow) || (query.is_unconfirmed && has_sent_cookies) ||
        std::ranges::count(own, query.flow.remote.address.text()) == 0) {
      query.state = kUnknown;
    } else {
      missing.push_back(&query);
    }
  }
  if (missing.empty()) return queries;
  find_half_open(table_, missing);
  const std::vector<ListedSocket> all = table_.list({}, steady_now());
  base::in_netns(netns(), [&] { find_translated(all, missing); });
  return queries;
}

// Without the mark a program still gets an error, so no failure here holds up a reset.
void Territory::set_crash_mark() {
  const base::Descriptor sender(base::in_netns(
      netns(), [] { return socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_ICMP); }));
  constexpr uint8_t kType = wire::kCrashMarkType;
  const std::array<uint8_t, 8> message{kType, 0, static_cast<uint8_t>(~kType), 0xff};  // with its checksum
  // Unlike 127.0.0.1, this address needs no route. So the message is counted even if the loopback is down.
  const sockaddr_storage loopback = Endpoint{Address::parse("0.0.0.0"), 0}.name(AF_INET);
  is_marked_ = sendto(sender.get(), message.data(), message.size(), 0,
                      reinterpret_cast<const sockaddr*>(&loopback), sizeof loopback) > 0;
}

void Territory::send_packets(const SweepOrders& orders) {
  sent_ = sockets::packets_sent(netns());
  const base::NetnsVisit visit(netns());
  sockets::Injectors injectors;
  sockets::Proxies proxies;
  // Without BPF the question is a stray SYN, which a stateful firewall may drop.
  const bool has_numbers = sockets::bpf_refusal() == 0;
  const auto ask = [&](const ListedSocket& socket) {
    if (!has_numbers) return injectors.try_to_send(socket.flow, kStraySyn);
    if (const auto numbers = sockets::read_sequences(socket.flow, socket.interface))
      proxies.try_to_send(socket.flow, steering_of(socket), keepalive_for(*numbers));
  };
  for (const ListedSocket* socket : orders.questions) ask(*socket);
  for (const ListedSocket* socket : orders.pleas) {
    if (const auto numbers = sockets::read_sequences(socket->flow, socket->interface))
      proxies.try_to_plead(socket->flow, steering_of(*socket), keepalive_for(*numbers));
  }
  const Time now = steady_now();
  const std::string payload = ping_payload_ + std::string(reinterpret_cast<const char*>(&now), sizeof now);
  for (const Address& peer : orders.pings)
    pingers_.try_emplace(peer.family(), peer.family()).first->second.send(peer, payload);
  for (const ListedSocket* socket : orders.challenges) {
    ask(*socket);
    // The VM's own socket then sends the acknowledgement that draws a reset.
    if (!has_numbers) injectors.try_to_send(socket->flow.reversed(), kStraySyn);
  }
}

}  // namespace nearwire::fleet
