// How a Node gets its log to every other host: directly, and through a third host where that fails.
#include <algorithm>

#include "agent/fleet/node.hpp"

namespace nearwire::fleet {
namespace {

constexpr int kLazyRetryTicks = 10;       // between two tries, once the eager ones are spent
constexpr size_t kLeastBridgesTried = 8;  // in each tick
constexpr size_t kTicksToTryAll = 2;      // as bridges, in a large fleet

}  // namespace

// One datagram at a time is on its way to each peer.
void Node::catch_up(const Endpoint& host, Time now) {
  const OtherHost& state = peers_.at(host);
  const bool lacking =
      !state.link.established() || state.answer_due || state.acknowledged < directory_.log_end();
  if (!lacking) awaited_.erase(host);
  if (lacking && !state.silent && awaited_.insert(host).second) send_lacking(host, now, bridge_to(host, now));
}

void Node::send_lacking(const Endpoint& host, Time now, const std::optional<Endpoint>& through) {
  const OtherHost& state = peers_.at(host);
  if (!state.link.established()) return send(DatagramKind::kHail, host, now, {}, through);
  Message update{.to = host, .after = state.acknowledged};
  directory_.read_log(update);
  send(DatagramKind::kUpdate, host, now, std::move(update), through);
}

void Node::retransmit(Time now) {
  for (const Endpoint& host : awaited_) {
    const int tries = ++peers_.at(host).unanswered;
    if (tries > kEagerRetries) detector_.set_mute(host, true);
    if (tries > kEagerRetries && tries % kLazyRetryTicks != 0) continue;
    if (tries >= kDirectTries) detector_.admit(host);
    send_lacking(host, now, bridge_to(host, now));
    // If its kernel answers, only its agent is at fault.
    if (tries > kDirectTries && now - peers_.at(host).echoed > Detector::kHeldUp) try_bridges(host);
  }
}

// The host through which to send copies to one that does not answer directly.
std::optional<Endpoint> Node::bridge_to(const Endpoint& host, Time now) const {
  const OtherHost& state = peers_.at(host);
  const bool is_stuck = state.unanswered > 0 && now - state.echoed > Detector::kHeldUp;
  const std::optional<Endpoint> witness = detector_.bridge_to(host);
  return state.bridge && (is_stuck || witness) ? state.bridge : witness;
}

// Sends the datagram that has just gone to `host` through some more hosts, so that all are tried in a few
// ticks. The answer comes back through one that reaches both.
void Node::try_bridges(const Endpoint& host) {
  const std::string bytes = effects_.datagrams.back().bytes;
  const size_t others = detector_.reachable().size();
  for (size_t left = std::min(others, std::max(kLeastBridgesTried, others / kTicksToTryAll)); left > 0;
       --left) {
    const Endpoint bridge = next_reachable(peers_.at(host).tried);
    if (bridge == host) continue;
    effects_.datagrams.push_back({bridge, bytes});
    ++counters_.sent;
  }
}

// Finds out which of the watched hosts have no agent to watch others.
void Node::call_roll(Time now) {
  for (const Endpoint& host : detector_.watched()) {
    peers_.at(host).answer_due = true;
    catch_up(host, now);
  }
}

// Moves `last` on through the reachable hosts, of which there must be one.
Endpoint Node::next_reachable(Endpoint& last) const {
  const auto& hosts = detector_.reachable();
  const auto next = hosts.upper_bound(last);
  return last = next == hosts.end() ? *hosts.begin() : *next;
}

void Node::sync_with_next(Time now) {
  if (!detector_.reachable().empty()) send(DatagramKind::kSync, next_reachable(synced_), now);
}

void Node::send_hosts(DatagramKind kind, const Endpoint& to, const std::vector<Endpoint>& hosts, Time now,
                      const std::optional<Endpoint>& through) {
  const size_t most = kind == DatagramKind::kInquiry ? kHostsPerInquiry : kHostsPerMessage;
  for (size_t start = 0; start < hosts.size(); start += most) {
    Message message;
    if (kind == DatagramKind::kInquiry) message.after = now.count();
    message.hosts.assign(&hosts[start], &hosts[start] + std::min(most, hosts.size() - start));
    send(kind, to, now, std::move(message), through);
  }
}

void Node::send(DatagramKind kind, const Endpoint& to, Time now, Message message,
                const std::optional<Endpoint>& through) {
  const OtherHost& state = peers_.at(to);
  message.kind = kind;
  message.from = self_.endpoint;
  message.to = to;
  message.session = session_;
  message.counter = counter_ = next_counter(counter_, now);
  message.received = state.received;
  message.verdicts = state.verdicts_given;
  message.digest = detector_.digest();
  state.link.stamp(message);
  ++counters_.sent;
  effects_.datagrams.push_back({to, secret_.seal(encode(message, now))});
  if (!through || through == to) return;
  // The longer way has twice the chances of loss.
  const Datagram copy{*through, effects_.datagrams.back().bytes};
  effects_.datagrams.insert(effects_.datagrams.end(), 2, copy);
  counters_.sent += 2;
}

}  // namespace nearwire::fleet
