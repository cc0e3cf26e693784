#include "agent/fleet/check/socket_table.hpp"

#include <thread>

#include "agent/fleet/message.hpp"
#include "base/jobs.hpp"
#include "base/netns.hpp"
#include "base/standstill.hpp"
#include "sockets/detour.hpp"
#include "sockets/diag.hpp"
#include "sockets/segment.hpp"

namespace nearwire::fleet {
namespace {

using sockets::Diag;

// CRIU restarts a socket's counters and clocks, may give it made-up segments, and then probes its
// peer. Any other socket has had a segment for its handshake, and one for each FIN received or acknowledged.
// Made-up bytes take more. A true peer that sent bytes in so few segments has acknowledged a SYN.
bool is_rebuilt_and_unanswered(const sockets::TcpSocket& socket) {
  using enum sockets::State;
  if (socket.state == kSynSent || socket.state == kSynReceived) return false;
  const uint32_t for_fin = socket.state == kEstablished || socket.state == kFinWait1 ? 0 : 1;
  const bool has_no_syn = socket.info.tcpi_bytes_acked == (socket.state == kFinWait2 ? 1 : 0);
  const uint64_t with_bytes = socket.info.tcpi_data_segs_in;
  const uint64_t fewest =
      (socket.info.tcpi_bytes_received + sockets::kLargestPayload - 1) / sockets::kLargestPayload;
  const bool are_made_up = has_no_syn && with_bytes <= std::max<uint64_t>(fewest, 1);
  return socket.info.tcpi_segs_in <= for_fin + (are_made_up ? with_bytes : 0);
}

// Each repeat of a SYN has taken at least 1 s.
Time least_wait_so_far(const sockets::TcpSocket& connecting) {
  const std::chrono::microseconds this_wait(connecting.info.tcpi_rto);
  return 1s * connecting.info.tcpi_retransmits + duration_cast<Time>(this_wait) -
         Time(connecting.resend_in_ms);
}

// Its own FIN counts as one byte in the queue.
bool is_finished(const sockets::TcpSocket& socket) {
  using enum sockets::State;
  if (socket.state == kCloseWait) return socket.unacknowledged == 0;
  return (socket.state == kLastAck || socket.state == kClosing) && socket.unacknowledged <= 1;
}

// One that waits to be accepted has no inode either.
bool is_held(const sockets::TcpSocket& socket) {
  using enum sockets::State;
  return socket.inode != 0 || socket.state == kEstablished || socket.state == kCloseWait ||
         socket.state == kSynReceived;
}

std::vector<ListedSocket> list_by_diag(Diag& diag, const std::set<Address>& peers, Time began) {
  std::vector<Address> filter;
  if (peers.size() <= Diag::kMostPeers) filter.assign(peers.begin(), peers.end());
  std::vector<ListedSocket> listed;
  diag.visit(true, filter, [&](const sockets::TcpSocket& socket) {
    if (socket.info.tcpi_state == 0) return;  // the stub of one that was closed, and awaits its peer's FIN
    const bool connecting = socket.state == sockets::State::kSynSent;
    const Time silence(std::min(socket.info.tcpi_last_ack_recv, socket.info.tcpi_last_data_recv));
    listed.push_back(
        {socket.flow, socket.cookie, socket.interface, socket.flow.remote.address,
         connecting || is_rebuilt_and_unanswered(socket) ? std::nullopt : std::optional(began - silence),
         connecting, connecting ? began - least_wait_so_far(socket) : kNever, is_finished(socket),
         is_held(socket), socket.is_subflow ? socket.inode : 0, socket.mark, socket.uid, socket.service,
         socket.inode});
    listed.back().is_unconfirmed = socket.info.tcpi_bytes_received == 0 && socket.info.tcpi_bytes_acked == 1;
    listed.back().has_bytes_to_send = socket.unacknowledged > 1;
    listed.back().queued = socket.unacknowledged;
    listed.back().is_subflow = socket.is_subflow;
    listed.back().spoke = began - Time(socket.info.tcpi_last_data_sent);
  });
  return listed;
}

}  // namespace

std::vector<const ListedSocket*> held_among(const std::vector<ListedSocket>& sockets) {
  std::vector<const ListedSocket*> held;
  for (const ListedSocket& socket : sockets) {
    const auto& [local, remote] = socket.flow;
    if (socket.held && !remote.address.is_loopback() && remote.address != local.address)
      held.push_back(&socket);
  }
  return held;
}

SocketTable::SocketTable(int netns)
    : netns_(netns), diag_(base::in_netns(netns, [] { return std::make_shared<Diag>(); })) {}

std::vector<ListedSocket> SocketTable::list(const std::set<Address>& peers, Time began) {
  auto by_diag = try_diag<std::vector<ListedSocket>>(
      [peers, began](Diag& diag) { return list_by_diag(diag, peers, began); });
  took_detour_ = !by_diag;
  if (by_diag) return std::move(*by_diag);
  std::vector<ListedSocket> listed;
  for (const auto& [flow, connecting, finished, held] : base::in_netns(netns_, sockets::read_tcp_table)) {
    // The table has no cookies, and the flow tells sockets apart nearly as well.
    const uint64_t stand_in = hash_of({reinterpret_cast<const char*>(&flow), sizeof flow});
    listed.push_back(
        {flow, stand_in, 0, flow.remote.address, std::nullopt, connecting, kNever, finished, held});
  }
  return listed;
}

std::vector<sockets::Flow> SocketTable::flows() {
  if (auto by_diag = try_diag<std::vector<sockets::Flow>>(&Diag::flows)) return std::move(*by_diag);
  std::vector<sockets::Flow> flows;
  for (const sockets::TableEntry& entry : base::in_netns(netns_, sockets::read_tcp_table))
    flows.push_back(entry.flow);
  return flows;
}

// Each takes the kernel some microseconds, so very many are shared out among the cores.
size_t SocketTable::reset(const std::vector<const ListedSocket*>& sockets) {
  constexpr size_t kLeastShare = 4096;
  const size_t shares = std::min<size_t>(sockets.size() / kLeastShare, std::thread::hardware_concurrency());
  if (shares < 2 || took_detour_) return reset_in_turn(sockets);
  const base::JobQueue threads(shares, base::JobQueue::Growth::kAtOnce);
  std::vector<std::future<std::pair<size_t, bool>>> results;
  for (size_t share = 0; share < shares; ++share) {
    const size_t start = sockets.size() * share / shares;
    const auto part = std::span(sockets).subspan(start, sockets.size() * (share + 1) / shares - start);
    results.push_back(threads.start([this, part] {
      SocketTable own(netns_);
      const size_t count = own.reset_in_turn(part);
      return std::pair(count, own.took_detour_);
    }));
  }
  for (const auto& result : results) result.wait();  // before any throws, since all use `sockets`
  size_t total = 0;
  for (auto& result : results) {
    const auto [count, took_detour] = result.get();
    total += count;
    took_detour_ |= took_detour;
  }
  return total;
}

size_t SocketTable::reset_in_turn(std::span<const ListedSocket* const> sockets) {
  if (sockets.empty()) return 0;
  if (!took_detour_) {
    std::vector<sockets::SocketName> names;
    names.reserve(sockets.size());
    for (const ListedSocket* socket : sockets)
      names.push_back({socket->flow, socket->cookie, socket->interface});
    if (const auto count =
            try_diag<size_t>([names = std::move(names)](Diag& diag) { return diag.destroy(names); }))
      return *count;
  }
  took_detour_ = true;
  std::set<sockets::Flow> flows;
  for (const ListedSocket* socket : sockets) flows.insert(socket->flow);
  return base::in_netns(netns_, [&] { return sockets::reset_with_packets(std::move(flows)); });
}

// All in one call, since each call goes to another thread.
std::set<sockets::Flow> SocketTable::half_open_among(std::set<sockets::Flow> flows) {
  if (flows.empty()) return {};
  const auto look = [flows = std::move(flows)](Diag& diag) {
    std::set<sockets::Flow> half_open;
    for (const sockets::Flow& flow : flows) {
      const auto found = diag.find(flow);
      if (found && found->state == sockets::State::kSynReceived) half_open.insert(flow);
    }
    return half_open;
  };
  return try_diag<std::set<sockets::Flow>>(look).value_or(std::set<sockets::Flow>());
}

bool SocketTable::is_jammed() const {
  return last_call_.valid() && !base::is_ready(last_call_);
}

template <typename Result>
std::optional<Result> SocketTable::try_diag(std::function<Result(Diag&)> call) {
  if (is_jammed()) return std::nullopt;
  const auto result = std::make_shared<Result>();
  last_call_ =
      base::try_without_stalling([result, diag = diag_, call = std::move(call)] { *result = call(*diag); });
  if (!base::is_ready(last_call_)) return std::nullopt;
  last_call_.get();
  return std::move(*result);
}

}  // namespace nearwire::fleet
