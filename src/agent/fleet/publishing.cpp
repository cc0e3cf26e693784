// Whom a Node tells of a change to its directory.
//
//   Who                        Is told
//   a host that takes all      all that this host has to pass on
//   an address's homes         what this host has to pass on about it
//   its followers              every change, whoever has made it
//   its last owner's host      by the homes, of the next owner. So it can tell its own followers
//   a host with a new agent    what its homes and followers know of its VMs
//   every host                 what this host has to pass on about a host or a VM in transit
#include <algorithm>

#include "agent/fleet/node.hpp"

namespace nearwire::fleet {
namespace {

Outbox::Item item_of(const Directory::Dossier& known) {
  const AddressRecord& record = known.record;
  return {record.key,
          record.fate == VmFate::kDead ? record.since : known.missing_since.value_or(known.predecessor_died)};
}

}  // namespace

void Node::publish(Time now) {
  for (const AddressKey& key : directory_.take_news()) {
    outbox_.withdraw(key);
    const Directory::Dossier* known = directory_.dossier(key);
    if (follows_.contains(key)) pursue(key, now);
    index_by_place(key);
    if (known == nullptr) continue;
    if (known->is_passed_on) {
      const bool is_for_all = is_public(*known, now);
      outbox_.share(item_of(*known), is_for_all);
      has_public_news_ |= is_for_all;
      if (is_for_all) continue;
      behind_.insert(takers_of_all_.begin(), takers_of_all_.end());
      for (const Endpoint& home : homes_.of(key.address)) {
        if (!takers_of_all_.contains(home)) tell(home, *known);
      }
    }
    tell_followers(key, *known, now);
    tell_followers({kEveryTenant, key.address}, *known, now);
    if (known->record.host == self_) tell_followers({kEveryTenant, self_.endpoint.address}, *known, now);
    if (known->last_host && !takers_of_all_.contains(*known->last_host) && is_home(key.address))
      tell(*known->last_host, *known);
  }
}

// Under the default tenant, a VM arrives with another key than it left with.
bool Node::is_public(const Directory::Dossier& known, Time now) const {
  if (known.record.key.tenant == kHostsTenant) return true;
  if (known.was_in_transit && now - known.learned < kPublicNews) return true;
  return std::ranges::any_of(directory_.with_address(known.record.key.address), [&](const auto* other) {
    return other->departed && other->record.incarnation == known.record.incarnation;
  });
}

bool Node::is_home(const Address& address) const {
  return homes_.arc_of(self_.endpoint).contains(Homes::place_of(address));
}

// Whether this host is one of those that speak of that host's VM, when that host cannot.
bool Node::keeps_for(const Endpoint& host, const Address& address) const {
  return takes_all_ ? membership_.would_observe(host) : is_home(address);
}

void Node::index_by_place(const AddressKey& key) {
  const Directory::Dossier* known = directory_.dossier(key);
  const std::pair entry(Homes::place_of(key.address), key);
  if (key.tenant != kHostsTenant && (follows_.contains(key) || (known != nullptr && known->is_passed_on))) {
    by_place_.insert(entry);
  } else {
    by_place_.erase(entry);
  }
}

void Node::tell(const Endpoint& host, const Directory::Dossier& known) {
  if (!peers_.contains(host)) return;
  outbox_.add(host, item_of(known));
  behind_.insert(host);
}

void Node::tell_followers(const AddressKey& followed, const Directory::Dossier& known, Time now) {
  for (auto next = followers_.lower_bound({followed, {}});
       next != followers_.end() && next->first.first == followed; ++next) {
    if (now >= next->second) continue;
    tell(next->first.second, known);
    // A follower that still has connections by then asks the homes.
    if (followed == known.record.key && known.record.is_seen_death() && known.record.host == self_)
      next->second = std::min(next->second, now + kErrorDue);
  }
}

void Node::add_follower(const Endpoint& host, const AddressRecord& request, Time now) {
  const AddressKey& key = request.key;
  Time& until = followers_.try_emplace({key, host}, now).first->second;
  until = std::max(until, now + Time(std::min<uint64_t>(request.incarnation, kLease.count())));
  if (const Directory::Dossier* known = directory_.dossier(key); known && known->digest() != request.version)
    tell(host, *known);
  if (key.tenant != kEveryTenant) return;
  for (const Directory::Dossier* known : directory_.with_address(key.address)) tell(host, *known);
  for (const Directory::Dossier* known : directory_.on_host(key.address)) tell(host, *known);
}

// Each address whose homes change goes to the new ones.
void Node::set_home(const Endpoint& host, Homes::State state, Time now) {
  const Homes::Arc arc = homes_.arc_of(host);
  std::vector<std::pair<const Directory::Dossier*, std::vector<Endpoint>>> earlier;
  auto next = by_place_.lower_bound({arc.after + 1, {}});
  for (size_t left = by_place_.size(); left > 0; --left, ++next) {
    if (next == by_place_.end()) next = by_place_.begin();
    const auto& [place, key] = *next;
    if (!arc.contains(place)) break;
    if (follows_.contains(key)) look_up_again(key, now);
    if (const Directory::Dossier* known = directory_.dossier(key); known != nullptr && known->is_passed_on)
      earlier.emplace_back(known, homes_.of(key.address));
  }
  homes_.set(host, state);
  peers_.at(host).as_home = state;
  for (const auto& [known, old_homes] : earlier) {
    for (const Endpoint& home : homes_.of(known->record.key.address)) {
      if (std::ranges::count(old_homes, home) == 0 && !takers_of_all_.contains(home)) tell(home, *known);
    }
  }
}

// The host's agent is new, has forgotten this host, or no longer takes all. It may have lost its own records
// too.
void Node::start_over_with(const Endpoint& host, Time now) {
  if (peers_.at(host).as_home != Homes::State::kNone) set_home(host, Homes::State::kNone, now);
  if (takers_of_all_.contains(host)) outbox_.acknowledge(host, UINT64_MAX);
  if (peers_.at(host).link.takes_requests()) set_home(host, Homes::State::kWorking, now);
  follow_again({kEveryTenant, host.address}, now);
  for (const Directory::Dossier* known : directory_.on_host(host.address)) {
    const AddressKey& key = known->record.key;
    if (follow_again(key, now) || keeps_for(host, key.address) || is_public(*known, now)) tell(host, *known);
  }
}

// Whether there is a reason to keep it, other than its age.
bool Node::is_needed(const Directory::Dossier& known, Time now) {
  const AddressRecord& record = known.record;
  if (record.key.tenant == kHostsTenant) return true;
  if (!is_public(known, now)) outbox_.make_private(record.key);
  // This host may have missed the end of a migration, and must know who has the addresses that it has lost.
  if (record.host != self_ && (known.departed || known.names(self_.endpoint.address)))
    follow(record.key, now, 0);
  const auto host = peers_.find(record.host.endpoint);
  return takes_all_ || now - std::max(known.learned, known.heard) < kForgetting ||
         record.host.boot == self_.boot || record.anchor == kVanished ||
         (host != peers_.end() && !host->second.link.takes_requests()) || is_home(record.key.address) ||
         following(record) != nullptr;
}

}  // namespace nearwire::fleet
