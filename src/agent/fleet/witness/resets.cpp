#include "agent/fleet/witness/resets.hpp"

#include <netinet/tcp.h>

#include <algorithm>
#include <cstring>
#include <thread>

#include "agent/fleet/check/delivery.hpp"
#include "agent/fleet/check/territory.hpp"
#include "agent/fleet/transport.hpp"
#include "base/jobs.hpp"
#include "base/log.hpp"
#include "base/netns.hpp"
#include "sockets/segment.hpp"
#include "sockets/sequences.hpp"
#include "sockets/tap.hpp"

namespace nearwire::fleet {
namespace {

using sockets::Segment;
using sockets::Subnet;
using sockets::Tap;

// A socket takes a reset only with the very number that it expects. That is from `first` to `last`, by how
// much of the dead socket's queue it has got.
struct Reset {
  sockets::Flow flow;
  uint32_t first;
  uint32_t last;
  uint32_t expected;  // by the dead socket

  [[nodiscard]] bool covers(uint32_t number) const { return number - first <= last - first; }
  [[nodiscard]] Segment at(uint32_t number) const {
    return {Segment::kReset | Segment::kAck, number, expected};
  }
};

struct Partner {
  std::set<int> links;  // of the host, with 0 for its routes
  std::vector<Reset> resets{};
};

using Partners = std::map<Address, Partner>;

const base::JobQueue& jobs() {
  static const auto* const queue = new base::JobQueue(SIZE_MAX, base::JobQueue::Growth::kAtOnce);
  return *queue;
}

std::vector<Subnet> subnets_with(const Address& address) {
  std::vector<Subnet> subnets = sockets::own_subnets(address.family());
  std::erase_if(subnets, [&](const Subnet& each) { return !each.contains(address); });
  return subnets;
}

// A host that only bridges its VMs has no route to a VM's neighbour, which may be on any link that it shares.
std::set<int> links_to(const Address& partner, int netns) {
  std::set<int> links{0};
  if (!partner.is_v4() || !subnets_with(partner).empty() ||
      base::in_netns(netns, [&] { return subnets_with(partner).empty(); }))
    return links;
  for (const Subnet& subnet : sockets::own_subnets(AF_INET)) {
    if (!subnet.address.is_loopback() && subnet.prefix < 32) links.insert(subnet.link);
  }
  return links;
}

// `resets` are by the flows that the neighbour's listing may give. One with no link may be
// paused, and so be the reason for the dead VM's silence.
void abort_sockets_of(int netns, const std::map<sockets::Flow, Reset>& resets,
                      const sockets::Redirections& by_host) {
  if (!sockets::has_running_link(netns)) return;
  Territory neighbour(std::make_shared<Translator>(netns));
  SweepPlanner::SweepScope scope;
  for (const auto& [flow, reset] : resets) scope.peers.insert(flow.remote.address);
  const SocketListing listing = neighbour.list(scope, by_host);
  SweepOrders orders;
  base::in_netns(netns, [&] {
    for (const ListedSocket& socket : listing.sockets) {
      const auto found = resets.find(socket.beyond);
      if (found == resets.end() || socket.finished) continue;
      const auto numbers = sockets::read_sequences(socket.flow, socket.interface);
      if (numbers && found->second.covers(numbers->expected)) orders.resets.push_back(&socket);
    }
  });
  if (!orders.resets.empty() && !sockets::is_unplugged(netns)) neighbour.carry_out(orders);
}

// Each partner has a socket of its own, since packets for a neighbour that is not found fill its buffer.
template <typename Visit>
void for_each_way(const Partner& partner, Visit visit) {
  sockets::Proxies sender;
  for (const int link : partner.links) {
    visit([&](const Reset& reset, const Segment& segment) {
      sender.try_to_send_unchanged(reset.flow, {.interface = static_cast<uint32_t>(link)}, segment);
    });
  }
}

void try_both_ends(const Partners& partners) {
  for (const auto& entry : partners) {
    for_each_way(entry.second, [&](const auto& send) {
      for (const Reset& reset : entry.second.resets) {
        send(reset, reset.at(reset.first));
        if (reset.last != reset.first) send(reset, reset.at(reset.last));
      }
    });
  }
}

// A partner that was in the middle of a stream gives its number away in its answer to a keepalive. That may
// arrive under translated addresses, so it is known by the number alone. A wrong match costs only a packet.
void ask_and_try_both_ends(const Partners& partners) {
  std::map<uint32_t, std::pair<const Partner*, const Reset*>> by_last;
  for (const auto& [address, partner] : partners) {
    for (const Reset& reset : partner.resets) {
      if (reset.last - reset.first > 1) by_last[reset.last] = {&partner, &reset};
    }
  }
  if (by_last.empty()) return try_both_ends(partners);
  const Tap tap(Tap::kEveryInterface, Tap::Direction::kArriving);
  const auto answer = [&](const Tap::Packet& packet) {
    tcphdr header{};
    if (packet.protocol != IPPROTO_TCP || packet.rest.size() < sizeof header) return;
    std::memcpy(&header, packet.rest.data(), sizeof header);
    const uint32_t number = ntohl(header.th_ack);
    const auto next = by_last.lower_bound(number);
    const auto& found = (next != by_last.end() ? next : by_last.begin())->second;
    const Reset& reset = *found.second;
    if (header.th_flags == TH_ACK && reset.covers(number))
      for_each_way(*found.first, [&](const auto& send) { send(reset, reset.at(number)); });
  };
  for (const auto& entry : by_last) {
    const Reset& reset = *entry.second.second;
    for_each_way(*entry.second.first, [&](const auto& send) {
      send(reset, {Segment::kAck, reset.first - 1, reset.expected, 1});
    });
    tap.receive(answer);
  }
  try_both_ends(partners);  // only now, since a wrong number may use up the partner's one answer
  for (const Time end = steady_now() + kTick; steady_now() < end; std::this_thread::sleep_for(1ms))
    tap.receive(answer);
}

struct Round {
  Time after;
  void (*send)(const Partners&);
};

// Nobody acknowledges a reset, so each is repeated, and together the rounds outlast a short cut. A socket
// answers only one keepalive in kSocketRest.
constexpr std::array kRounds{Round{0ms, ask_and_try_both_ends}, Round{kTick, try_both_ends},
                             Round{kSocketRest, ask_and_try_both_ends},
                             Round{kAskingThroughACut, try_both_ends}};

template <typename Work>
void start_job(Work work) {
  jobs().add([work = std::move(work)] {
    try {
      work();
    } catch (const std::exception& error) {
      log::warning("resets_not_sent", {{"error", error.what()}});
    }
  });
}

struct DeadVm {
  std::shared_ptr<Translator> translator;
  std::vector<AddressKey> keys;
  Neighbours neighbours;
  std::vector<Reset> held{}, ending{}, delivering{};
  std::vector<ListedSocket> closed{};  // those of `ending` and `delivering`

  [[nodiscard]] bool has(const Address& address) const {
    return std::ranges::count(keys, address, &AddressKey::address) != 0;
  }
};

void send_repeatedly(const Partners& partners, Time began) {
  for (const Round& round : kRounds) {
    std::this_thread::sleep_for(began + round.after - steady_now());
    round.send(partners);
  }
}

// The host's translations apply to a packet on its way out, but the VM's do not.
void reset_from(Time began, const DeadVm& vm, const std::vector<Reset>& resets) {
  if (resets.empty()) return;
  const Translator::Table by_vm = vm.translator->read_after(kForever);
  const Translator::Table by_host = Translator(base::current_netns().get()).read_after(kForever);
  Partners partners;
  std::map<Address, std::map<sockets::Flow, Reset>> nearby;
  for (Reset reset : resets) {
    const sockets::Flow theirs = beyond(*by_vm, *by_host, reset.flow).reversed();
    reset.flow = beyond(*by_vm, {}, reset.flow);
    const Address& address = reset.flow.remote.address;
    if (!vm.has(reset.flow.local.address) || vm.has(address) || address.is_loopback() ||
        address.is_link_local())
      continue;
    if (vm.neighbours.contains(theirs.local.address)) {
      // A listing translates only a socket whose peer has another address than it sees.
      nearby[theirs.local.address].insert({{theirs, reset}, {reset.flow.reversed(), reset}});
      continue;
    }
    if (!partners.contains(address)) partners[address].links = links_to(address, vm.translator->netns());
    partners[address].resets.push_back(reset);
  }
  if (!partners.empty())
    start_job([partners = std::move(partners), began] { send_repeatedly(partners, began); });
  for (const auto& [address, netns] : vm.neighbours) {
    if (!netns || !nearby.contains(address)) continue;
    start_job([began, by_host, held = netns, theirs = nearby.at(address)] {
      std::this_thread::sleep_for(began - steady_now());
      abort_sockets_of(held->get(), theirs, *by_host);
    });
  }
}

// Whether a VM is off the network. It counts packets before the VM's firewall sees them, and leaves out the
// multicasts with which the far end of any link announces itself.
class Isolation {
 public:
  explicit Isolation(const DeadVm& vm)
      : netns_(vm.translator->netns()),
        closed_(vm.closed),
        territory_(vm.translator),
        pings_(netns_, vm.keys, steady_now()),
        received_(received()) {}

  // Returns once it has lasted so long, or has ended. Only time in which the host has pinged counts.
  bool lasts(Time length) {
    for (Time pinged_for{}; pinged_for < length; pinged_for += kTick / 2) {
      if (pings_.ping(steady_now()) || received() > received_) return false;
      ask_next_partners();
      std::this_thread::sleep_for(kTick / 2);
    }
    return received() <= received_;
  }

 private:
  // A host cannot ping a VM on a macvlan link, and a reader that has stalled sends nothing unasked.
  void ask_next_partners() {
    constexpr size_t kAtOnce = 8;
    SweepOrders orders;
    while (orders.questions.size() < std::min(kAtOnce, closed_.size()))
      orders.questions.push_back(&closed_[asked_++ % closed_.size()]);
    orders.pleas = orders.questions;
    territory_.carry_out(orders);
  }

  [[nodiscard]] int64_t received() const {
    int64_t packets = -sockets::counters_of_netns(netns_)["Ip6InMcastPkts"];
    for (const auto& [link, count] : sockets::packets_received(netns_))
      packets += static_cast<int64_t>(count);
    return packets;
  }

  const int netns_;
  const std::span<const ListedSocket> closed_;
  size_t asked_ = 0;
  Territory territory_;
  Delivery pings_;
  const int64_t received_;
};

void reset_in_turn(const DeadVm& vm) {
  reset_from(steady_now() + kUnheard, vm, vm.held);
  if (vm.closed.empty()) return;
  const int netns = vm.translator->netns();
  if (!Isolation(vm).lasts(kUnheard)) return;
  reset_from(steady_now(), vm, vm.ending);
  if (vm.delivering.empty()) return;
  std::vector<Reset> resets = vm.delivering;
  if (sockets::has_running_link(netns) && sockets::has_carrier(netns) == true) {
    // The silence may be the partner's, so only one that has every byte takes these.
    for (Reset& reset : resets) reset.first = reset.last;
  }
  reset_from(steady_now(), vm, resets);
}

}  // namespace

void send_resets(const std::shared_ptr<Translator>& vm, const std::vector<AddressKey>& keys,
                 const std::vector<ListedSocket>& sockets, const Neighbours& neighbours) {
  DeadVm dead{vm, keys, neighbours};
  base::in_netns(vm->netns(), [&] {
    for (const ListedSocket& socket : sockets) {
      // An MPTCP socket outlives its subflows, and its agent finds it only by them.
      if (socket.is_subflow || (!socket.held && socket.queued == 0)) continue;
      const auto numbers = sockets::read_sequences(socket.flow, socket.interface);
      if (!numbers) continue;
      // A closed socket's FIN counts in its queue. A partner that has it also takes the number before.
      const uint32_t bytes = socket.queued - (socket.held ? 0 : 1);
      auto& group = socket.held ? dead.held : bytes == 0 ? dead.ending : dead.delivering;
      group.push_back(
          {socket.flow, numbers->unacknowledged, numbers->unacknowledged + bytes, numbers->expected});
      if (!socket.held) dead.closed.push_back(socket);
    }
  });
  start_job([dead = std::move(dead)] { reset_in_turn(dead); });
}

void abort_partners(std::shared_ptr<const base::Descriptor> netns, std::set<uint64_t> cookies,
                    const std::vector<AddressKey>& keys) {
  SweepPlanner::SweepScope scope;
  for (const AddressKey& key : keys) scope.peers.insert(key.address);
  start_job([netns = std::move(netns), cookies = std::move(cookies), scope] {
    Territory neighbour(std::make_shared<Translator>(netns->get()));
    const Translator::Table by_host = Translator(base::current_netns().get()).read_after(kForever);
    const SocketListing listing = neighbour.list(scope, *by_host);
    SweepOrders orders;
    for (const ListedSocket& socket : listing.sockets) {
      if (cookies.contains(socket.cookie) && scope.peers.contains(socket.peer))
        orders.resets.push_back(&socket);
    }
    neighbour.carry_out(orders);
  });
}

void await_resets() {
  jobs().await_idle(2 * kErrorDue);
}

}  // namespace nearwire::fleet
