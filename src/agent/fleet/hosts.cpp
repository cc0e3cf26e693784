// How hosts come into a Node's fleet, announce their pauses, and leave.
#include "agent/fleet/node.hpp"
#include "base/error.hpp"

namespace nearwire::fleet {

void Node::set_seeds(const std::vector<Endpoint>& seeds) {
  for (auto& [host, state] : peers_) state.seed = false;
  for (const Endpoint& seed : seeds) {
    if (!is_ghost(seed)) peer(seed).seed = true;
  }
}

void Node::leave_address(const Address& address, Time now) {
  if (address == self_.endpoint.address || address == Address()) return;
  forget_address(address, kNever, now);
  if (!other_port_of({address, 0})) directory_.announce_host(address, now);
}

// A kernel answers pings at such an address, but no agent is there. One that comes later will speak for
// itself.
bool Node::is_ghost(const Endpoint& host) const {
  return !peers_.contains(host) &&
         (host.address == self_.endpoint.address || directory_.move_from(host.address) != nullptr);
}

void Node::forget_address(const Address& address, Time unless_spoke_after, Time now) {
  const auto host = other_port_of({address, 0});
  if (host && peers_.at(*host).spoke <= unless_spoke_after) forget(*host, now);
}

size_t Node::mute_hosts() const {
  return std::ranges::count_if(awaited_, [&](const Endpoint& host) {
    if (peers_.at(host).unanswered <= kEagerRetries) return false;
    std::set<AddressKey> vms;
    add_vms_of({host}, vms);
    return peers_.at(host).seed || !vms.empty();
  });
}

Node::OtherHost& Node::peer(const Endpoint& host) {
  const auto found = peers_.find(host);
  if (found != peers_.end()) return found->second;
  membership_.admit(host);
  awaited_.insert(host);
  unmet_.erase(host);
  OtherHost& added = peers_.emplace(host, OtherHost{PeerLink(random_() | 1)}).first->second;
  note_growth();
  return added;
}

// The sweeps find the addresses that now have to be followed.
void Node::note_growth() {
  last_growth_ = last_tick_;
  if (peers_.size() + unmet_.size() >= directory_hosts_)
    effects_.suspect_all |= std::exchange(takes_all_, false);
}

// Only as fast as they answer, or a fleet that starts together would drown in its own repeats. Each host
// begins with those after its own address.
void Node::meet(Time now) {
  constexpr size_t kMostGreeted = 16;
  std::erase_if(greeted_, [&](const auto& entry) { return now - entry.second >= kPressingAt; });
  while (!unmet_.empty() && greeted_.size() < (membership_.link.is_slow() ? 1 : kMostGreeted)) {
    const auto next = unmet_.upper_bound(self_.endpoint);
    const auto named = unmet_.extract(next == unmet_.end() ? unmet_.begin() : next);
    const Endpoint& host = named.key();
    if (peers_.contains(host)) {
      if (peers_.at(host).link.established()) continue;
    } else {
      if (is_ghost(host) || other_port_of(host)) continue;
      peer(host).is_met = true;
      membership_.recommend(host, named.mapped());
      membership_.set_greeted(host, now + kLongestQueue);
    }
    greeted_.emplace(host, now);
    send_lacking(host, now);
  }
}

void Node::forget(const Endpoint& host, Time now) {
  set_home(host, Homes::State::kNone, now);
  outbox_.acknowledge(host, UINT64_MAX);
  takers_of_all_.erase(host);
  behind_.erase(host);
  unmet_.erase(host);
  membership_.forget(host);
  awaited_.erase(host);
  peers_.erase(host);
  pursue_vms_of(host, now);
}

void Node::announce_pause(Time length, Time now) {
  if (length < 0ms || length > kLongestPause) base::fail("a pause can last {} s at most", kLongestPause / 1s);
  directory_.describe_host(self_.endpoint.address, length, now);
  membership_.set_pause(self_.endpoint, now + length);
  publish(now);
}

size_t Node::hosts_told() const {
  const uint64_t number = outbox_.number_of({kHostsTenant, self_.endpoint.address});
  return std::ranges::count_if(peers_,
                               [&](const auto& entry) { return entry.second.acknowledged >= number; });
}

void Node::retire(const Address& address, Time now) {
  if (address == self_.endpoint.address)
    base::fail("stop this host's agent, and retire it from another host");
  const std::optional<Endpoint> host = other_port_of({address, 0});
  if (!host && directory_.move_from(address) != nullptr) return;
  if (!host) base::fail("no host of the fleet has the address {}", address.text());
  std::set<AddressKey> vms;
  add_vms_of({*host}, vms);
  std::erase_if(vms, [&](const AddressKey& key) { return directory_.dossier(key)->awaits_restore(now); });
  const auto silence = membership_.silence_of(*host);
  if (!vms.empty() && !silence)
    base::fail("{} still answers, and has a VM at {}", address.text(), vms.begin()->address.text());
  // No verdict will stand against them any longer. Those that still answer keep their connections.
  for (const AddressKey& key : vms) directory_.revise(key, VmFate::kDead, now, kVanished);
  directory_.describe_host(address, 0ms, now);
  forget(*host, now);
}

void Node::learn_of_host(const AddressRecord& record, Time now) {
  if (record.key.address == self_.endpoint.address && record.host != self_)
    return directory_.announce_host(record.key.address, now);
  if (record.key.address != record.host.endpoint.address)
    return forget_address(record.key.address, record.since, now);
  const Time pause(std::min<uint64_t>(record.incarnation, kLongestPause.count()));
  membership_.set_pause(record.host.endpoint, record.since + pause);
  if (peers_.contains(record.host.endpoint))
    peers_.at(record.host.endpoint).link.expect_pause(record.since + pause);
}

}  // namespace nearwire::fleet
