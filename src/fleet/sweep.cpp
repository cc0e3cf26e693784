#include "fleet/sweep.hpp"

#include <fcntl.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/netns.hpp"
#include "fleet/transport.hpp"
#include "sockets/conntrack.hpp"
#include "sockets/diag.hpp"
#include "sockets/segment.hpp"

namespace nearwire::fleet {
namespace {

using sockets::Diag;
using sockets::Flow;

Flow through(const Redirections& firewall, const Flow& flow) {
  const auto found = firewall.find(flow);
  return found == firewall.end() ? flow : found->second;
}

void add_service_addresses(std::set<Address>& peers, const Redirections& firewall) {
  for (const auto& [asked, given] : firewall) {
    if (peers.contains(given.remote.address)) peers.insert(asked.remote.address);
  }
}

}  // namespace

struct Territory {
  base::Descriptor netns;
  Diag diag{};
  sockets::Conntrack conntrack{netns.get()};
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
  Swept swept;
  std::map<int, std::vector<Flow>> doubtful;  // by family
  for (const sockets::TcpSocket& socket : found) {
    const Address peer = through(by_host, through(by_vm, socket.flow)).remote.address;
    const Ruling ruling = ruling_for(peer);
    const Time heard =
        listed - Time(std::min(socket.info.tcpi_last_ack_recv, socket.info.tcpi_last_data_recv));
    const bool connecting = socket.state == sockets::State::kSynSent;
    if (ruling.pending) {
      swept.pending.insert(peer);
    } else if (connecting ? ruling.reset_connecting : heard + lag < ruling.reset_before) {
      swept.reset += vm.diag.destroy(socket) ? 1 : 0;
    } else if (!connecting && heard < ruling.reset_before) {
      swept.unsettled.insert(peer);
    } else if (!connecting && heard < ruling.challenge_before) {
      doubtful[socket.flow.remote.address.family()].push_back(socket.flow);
      ++swept.challenged;
      swept.unsettled.insert(peer);
    }
  }
  // After a partition that is every idle socket, so they share a raw socket and wait for the resets.
  for (const auto& [family, flows] : doubtful) {
    const base::NetnsVisit visit(vm.netns.get());
    const sockets::Injector injector(family);
    for (const Flow& flow : flows) injector.challenge(flow.reversed());
  }
  return swept;
}

}  // namespace nearwire::fleet
