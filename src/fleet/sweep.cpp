#include "fleet/sweep.hpp"

#include <algorithm>

#include "base/netns.hpp"
#include "fleet/transport.hpp"
#include "sockets/diag.hpp"
#include "sockets/segment.hpp"

namespace nearwire::fleet {

using sockets::Diag;

Swept sweep(int netns, const std::vector<Address>& peers,
            const std::function<Ruling(const Address&)>& ruling_for) {
  const base::NetnsVisit visit(netns);
  Diag diag;
  const bool few = peers.size() <= Diag::kMostPeers;
  const Time listed = steady_now();
  const auto found = diag.list(true, few ? std::span(peers) : std::span<const Address>());
  // The kernel measured each silence at some moment in between. Err towards sparing.
  const Time lag = steady_now() - listed;
  Swept swept;
  for (const sockets::TcpSocket& socket : found) {
    const Address& peer = socket.flow.remote.address;
    const Ruling ruling = ruling_for(peer);
    const Time heard =
        listed - Time(std::min(socket.info.tcpi_last_ack_recv, socket.info.tcpi_last_data_recv));
    const bool connecting = socket.state == sockets::State::kSynSent;
    if (ruling.pending) {
      swept.pending.insert(peer);
    } else if (connecting ? ruling.reset_connecting : heard + lag < ruling.reset_before) {
      swept.reset += diag.destroy(socket) ? 1 : 0;
    } else if (!connecting && heard < ruling.reset_before) {
      swept.unsettled.insert(peer);
    } else if (!connecting && heard < ruling.challenge_before) {
      sockets::Injector(peer.family()).challenge(socket.flow.reversed());
      ++swept.challenged;
      swept.unsettled.insert(peer);
    }
  }
  return swept;
}

}  // namespace nearwire::fleet
