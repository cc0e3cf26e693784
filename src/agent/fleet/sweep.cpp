#include "agent/fleet/sweep.hpp"

#include <fcntl.h>

#include <algorithm>
#include <system_error>

#include "agent/fleet/transport.hpp"
#include "base/error.hpp"
#include "base/netns.hpp"
#include "sockets/conntrack.hpp"
#include "sockets/diag.hpp"
#include "sockets/segment.hpp"

namespace nearwire::fleet {
namespace {

using sockets::Diag;
using sockets::Flow;

constexpr Time kLately = 400ms;
constexpr Time kProbeAnswer = 200ms;
// A socket answers once in 500 ms at most, so against loss it takes several.
constexpr size_t kMostAsked = 4;

struct Connection {
  const sockets::TcpSocket* socket;
  Time heard;  // kNever while it is connecting
};

Flow through(const Redirections& firewall, const Flow& flow) {
  const auto found = firewall.find(flow);
  return found == firewall.end() ? flow : found->second;
}

void add_service_addresses(std::set<Address>& peers, const Redirections& firewall) {
  for (const auto& [asked, given] : firewall) {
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

// Such a socket seems to have heard from its peer as it was rebuilt, and may have been silent for any time.
void backdate_rebuilt(std::vector<Connection>& connections, Time listed, Time lag, Ruling& ruling) {
  for (auto& [socket, heard] : connections) {
    if (!is_rebuilt_and_unanswered(*socket)) continue;
    if (ruling.challenge_before != kNever) {  // the address has a living owner, who may be its peer
      heard = std::min(heard, ruling.challenge_before - 1ms);
    } else if (ruling.reset_before != kNever && heard + lag >= ruling.reset_before) {
      if (heard > listed - kProbeAnswer) {
        ruling.pending = true;
      } else {
        heard = ruling.reset_before - lag - 1ms;
      }
    }
  }
}

// A verdict resets all of a VM's connections to a peer, or none. So after a partition the one that has been
// silent longest is asked, and the others are challenged only if it gets no answer.
struct Sample {
  Time partition = kNever;
  uint64_t cookie = 0;
  bool answered = false;
};

// False if the sample has only now been chosen. Otherwise `ruling` takes in what came of it.
bool consult(Sample& sample, const std::vector<Connection>& connections, Time lag, Ruling& ruling,
             std::vector<Flow>& questions) {
  const Connection& longest = *std::ranges::min_element(connections, {}, [](const Connection& each) {
    return each.heard == kNever ? Time::max() : each.heard;
  });
  if (longest.heard == kNever || longest.heard >= ruling.parted_before) return true;
  if (sample.partition != ruling.parted_before) {
    sample = {ruling.parted_before, longest.socket->cookie};
    questions.push_back(longest.socket->flow);
    return false;
  }
  // One that was reset had been silent far longer, so a coarse clock or a slow listing does no harm.
  sample.answered |= std::ranges::any_of(connections, [&](const Connection& each) {
    return each.socket->cookie == sample.cookie && each.heard + lag + kLately >= sample.partition;
  });
  if (!sample.answered) ruling.challenge_before = std::max(ruling.challenge_before, sample.partition);
  return true;
}

// A challenge that is sent to the peer draws an acknowledgement from it, if it still has that connection.
void choose_questions(std::vector<Connection> connections, std::vector<Flow>& questions) {
  std::erase_if(connections, [](const Connection& each) { return each.heard == kNever; });
  std::ranges::sort(connections, {}, &Connection::heard);
  connections.resize(std::min(connections.size(), kMostAsked));
  for (const Connection& each : connections) questions.push_back(each.socket->flow);
}

// The sockets that may be a dead VM's, or those of a next owner that has not been announced yet.
struct Reprieve {
  Time until = kNever;
  std::set<uint64_t> cookies;
};

// True if some connections have to be looked at when the ruling is final. Then it backdates them.
bool reprieve(std::map<Address, Reprieve>& reprieves, const Address& peer, const Ruling& ruling, Time listed,
              Time lag, std::vector<Connection>& connections) {
  if (listed < ruling.final_at) {
    Reprieve& granted = reprieves[peer];
    if (granted.until == ruling.final_at) return !granted.cookies.empty();
    granted = {ruling.final_at, {}};
    for (const auto& [socket, heard] : connections) {
      if (heard == kNever || heard + lag >= ruling.reset_before) granted.cookies.insert(socket->cookie);
    }
    return !granted.cookies.empty();
  }
  const auto ended = reprieves.extract(peer);
  if (!ended || ended.mapped().until != ruling.final_at) return false;
  for (auto& [socket, heard] : connections) {
    if (ended.mapped().cookies.contains(socket->cookie)) heard = ruling.reset_before - lag - 1ms;
  }
  return false;
}

// False if some connection has to be looked at again.
bool apply(const Ruling& ruling, const std::vector<Connection>& connections, Time lag, Diag& diag,
           Swept& swept) {
  bool settled = true;
  for (const auto& [socket, heard] : connections) {
    if (heard == kNever ? ruling.reset_connecting : heard + lag < ruling.reset_before) {
      swept.reset += diag.destroy(*socket) ? 1 : 0;
    } else if (heard != kNever && heard < std::max(ruling.reset_before, ruling.challenge_before)) {
      settled = false;
      if (heard >= ruling.reset_before) swept.doubtful.insert(socket->flow);
    }
  }
  return settled;
}

// One that cannot be sent is as good as lost: the VM may be between two links.
void send_challenges(int netns, std::span<const Flow> flows) {
  if (flows.empty()) return;
  const base::NetnsVisit visit(netns);
  std::map<int, sockets::Injector> by_family;
  for (const Flow& flow : flows) {
    const int family = flow.remote.address.family();
    const sockets::Injector& injector = by_family.try_emplace(family, family).first->second;
    try {
      injector.challenge(flow);
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
    }
  }
}

}  // namespace

struct Territory {
  base::Descriptor netns;
  Diag diag{};
  sockets::Conntrack conntrack{netns.get()};
  std::map<Address, Sample> samples{};  // by peer
  std::map<Address, Reprieve> reprieves{};
};

std::shared_ptr<Territory> open_territory(int netns) {
  base::Descriptor copy(base::check(fcntl(netns, F_DUPFD_CLOEXEC, 0), "cannot hold a VM's namespace"));
  const base::NetnsVisit visit(netns);
  return std::make_shared<Territory>(Territory{std::move(copy)});
}

Swept sweep(Territory& vm, std::set<Address> peers, const Redirections& by_host,
            const std::function<Ruling(const Address&)>& ruling_for) {
  const Redirections by_vm = vm.conntrack.redirections();
  add_service_addresses(peers, by_host);
  add_service_addresses(peers, by_vm);
  if (peers.size() > Diag::kMostPeers) peers.clear();
  const Time listed = steady_now();
  const auto found = vm.diag.list(true, std::vector(peers.begin(), peers.end()));
  // The kernel measured each silence at some moment in between. Err towards sparing.
  const Time lag = steady_now() - listed;
  std::map<Address, std::vector<Connection>> by_peer;
  for (const sockets::TcpSocket& socket : found) {
    if (socket.info.tcpi_state == 0) continue;  // the stub of one that was closed, and awaits its peer's FIN
    const Time silence(std::min(socket.info.tcpi_last_ack_recv, socket.info.tcpi_last_data_recv));
    by_peer[through(by_host, through(by_vm, socket.flow)).remote.address].push_back(
        {&socket, socket.state == sockets::State::kSynSent ? kNever : listed - silence});
  }
  Swept swept;
  std::vector<Flow> questions;
  for (auto& [peer, connections] : by_peer) {
    Ruling ruling = ruling_for(peer);
    backdate_rebuilt(connections, listed, lag, ruling);
    const Time latest = std::ranges::max(connections, {}, &Connection::heard).heard;
    if (ruling.presumed && (ruling.pending || latest + lag >= ruling.reset_before)) {
      const bool lately = latest > listed - kLately && latest + lag >= ruling.reset_before;
      (lately && !ruling.pending ? swept.spared : swept.asked).insert(peer);
      if (!lately) choose_questions(std::move(connections), questions);
    } else if (ruling.pending) {
      swept.pending.insert(peer);
    } else {
      if (ruling.parted_before != kNever && !consult(vm.samples[peer], connections, lag, ruling, questions))
        swept.asked.insert(peer);
      if (reprieve(vm.reprieves, peer, ruling, listed, lag, connections))
        swept.deferred.emplace(peer, ruling.final_at);
      if (!apply(ruling, connections, lag, vm.diag, swept)) swept.unsettled.insert(peer);
    }
  }
  send_challenges(vm.netns.get(), questions);
  return swept;
}

void challenge(Territory& vm, std::span<const Flow> flows) {
  std::vector<Flow> inward;
  std::ranges::transform(flows, std::back_inserter(inward), &Flow::reversed);
  send_challenges(vm.netns.get(), inward);
}

}  // namespace nearwire::fleet
