// How a Node keeps up with the addresses to which its VMs have connections.
//
// It asks the host of an address's last record for every change, which is to follow the address there. While
// it has no record, or that host may be unable to tell, it also follows the address at its homes, which is a
// lookup. Requests have leases, so nothing has to be called off. A host of a small fleet takes all instead,
// and asks for nothing.
#include <algorithm>

#include "agent/fleet/node.hpp"

namespace nearwire::fleet {
namespace {

// How many homes each lookup asks, and how long it is until the next. An address that is near no known VM's
// is most likely that of a machine outside Nearwire, and begins with the last.
struct Lookup {
  size_t homes;
  Time wait;
};
constexpr std::array kLookups{Lookup{1, kHeartbeat}, Lookup{3, 16 * kHeartbeat}, Lookup{2, 256 * kHeartbeat},
                              Lookup{2, kLease / 2}};
constexpr size_t kFirstOfKnown = 2;  // an address with a record begins with this one
// In each tick: of the addresses with no record, and of those with one.
constexpr std::array<size_t, 2> kMostLookups{256, 8};
constexpr size_t kMostFollows = 16384;  // for each asker

}  // namespace

// Each asker's new addresses take turns, so that one with very many holds up no other's.
void Node::follow(const AddressKey& key, Time now, uint64_t vm, bool is_for_a_sweep) {
  if (takes_all_ || key.address.is_loopback()) return;
  if (!follows_.contains(key)) {
    const Asker asker{vm, directory_.has_any_near(key.address)};
    Share& share = shares_[asker];
    if (share.follows == kMostFollows) return;  // a later census asks again
    ++share.follows;
    share.last_turn = std::max(share.last_turn, now - kShortCut) + kBetweenLookups;
    follows_.emplace(key, Follow{.asker = asker, .turn = share.last_turn});
    index_by_place(key);
  }
  Follow& state = follows_.at(key);
  state.needed = std::max(state.needed, now);
  state.is_for_a_sweep |= is_for_a_sweep;
  pursue(key, now);
}

// No homes have all of a host's VMs. And an arrival is told to every host anyway.
bool Node::has_asked_all_about(const Address& address, Time now) {
  if (takes_all_) return true;
  const auto [asked, is_new] = asked_of_all_.try_emplace(address, now);
  if (!is_new) return is_heard() || now - asked->second >= kShortCut;
  for (const Endpoint& host : membership_.reachable()) request(host, {kEveryTenant, address}, kErrorDue);
  return false;
}

const Node::Follow* Node::following(const AddressRecord& record) const {
  for (const AddressKey& key : {record.key, AddressKey{kEveryTenant, record.key.address},
                                AddressKey{kEveryTenant, record.host.endpoint.address}}) {
    if (const auto found = follows_.find(key); found != follows_.end()) return &found->second;
  }
  return nullptr;
}

// Call it whenever something that it reads may have changed.
void Node::pursue(const AddressKey& key, Time now) {
  Follow& state = follows_.at(key);
  const AddressRecord* known = directory_.find(key);
  // Any connection to a next owner is found by the sweep that follows its news.
  if (const Directory::Dossier* vm = directory_.dossier(key);
      vm != nullptr && vm->death && state.needed < vm->born && vm->record.fate == VmFate::kRunning)
    return plan_lookup(key, state, kForever);
  const std::optional<Endpoint> source = known != nullptr             ? known->host.endpoint
                                         : key.tenant == kEveryTenant ? other_port_of({key.address, 0})
                                                                      : std::nullopt;
  // A death ends the lease, and may have come together with the next run.
  const uint64_t run = known == nullptr ? 0 : known->incarnation;
  if (known != nullptr && known->is_seen_death()) {
    state.source = {};  // its host ends the lease
  } else if (source && peers_.contains(*source) &&
             (source != state.source || run != state.run || now - state.renewed >= kLease / 2)) {
    state.source = *source;
    state.run = run;
    state.renewed = now;
    request(*source, key, kLease);
  }
  if (!needs_homes(key, state, now)) {
    plan_lookup(key, state, kForever);
    state.lookups = 0;
  } else if (state.lookup_due == kForever) {
    plan_lookup(key, state, std::max(now, state.turn));
  }
}

// A connection that outlasts a death or a host may be to a next owner.
bool Node::needs_homes(const AddressKey& key, const Follow& state, Time now) const {
  const AddressRecord* known = directory_.find(key);
  if (known == nullptr) return true;
  const Endpoint& host = known->host.endpoint;
  if (host == self_.endpoint) return false;
  if (!peers_.contains(host)) return true;
  if (membership_.failing(host)) return now - state.needed < kShortCut;
  return peers_.at(host).as_home == Homes::State::kAway ||
         (known->fate != VmFate::kRunning && state.needed > known->since + kShortCut);
}

void Node::pursue_vms_of(const Endpoint& host, Time now) {
  for (const Directory::Dossier* known : directory_.on_host(host.address)) {
    if (follows_.contains(known->record.key)) pursue(known->record.key, now);
  }
}

bool Node::follow_again(const AddressKey& key, Time now) {
  const auto found = follows_.find(key);
  if (found == follows_.end()) return false;
  found->second.renewed = kNever;
  pursue(key, now);
  return true;
}

void Node::look_up_again(const AddressKey& key, Time now) {
  Follow& state = follows_.at(key);
  if (state.lookup_due == kForever || state.lookups == 0) return;
  state.lookups = 0;
  plan_lookup(key, state, now + kTick);
}

void Node::plan_lookup(const AddressKey& key, Follow& state, Time due) {
  if (state.lookup_due != kForever) {
    for (auto& queue : lookups_) queue.erase({state.lookup_due, key});
  }
  state.lookup_due = due;
  if (due != kForever) lookups_.at(directory_.find(key) == nullptr ? 0 : 1).emplace(due, key);
}

// Those of addresses with a record wait while many hosts are in doubt.
void Node::make_lookups(Time now) {
  const size_t kinds = membership_.link.is_slow() || membership_.has_many_doubts() ? 1 : lookups_.size();
  for (size_t kind = 0; kind < kinds; ++kind) {
    const auto& queue = lookups_.at(kind);
    const size_t most = membership_.link.is_slow() ? Membership::kObservers : SIZE_MAX;
    while (!queue.empty() && queue.begin()->first <= now &&
           lookups_made_.at(kind) < std::min(most, kMostLookups.at(kind))) {
      const AddressKey key = queue.begin()->second;
      Follow& state = follows_.at(key);
      plan_lookup(key, state, kForever);
      if (!needs_homes(key, state, now)) continue;
      if (directory_.find(key) != nullptr) state.lookups = std::max(state.lookups, kFirstOfKnown);
      if (!directory_.has_any_near(key.address)) state.lookups = kLookups.size();
      const Lookup& lookup = kLookups.at(std::min(state.lookups++, kLookups.size() - 1));
      std::vector<Endpoint> homes = homes_.of(key.address);
      std::erase(homes, self_.endpoint);
      std::stable_partition(homes.begin(), homes.end(), [&](const Endpoint& home) {
        return !membership_.is_mute(home) && !membership_.failing(home);
      });
      homes.resize(std::min(homes.size(), lookup.homes));
      for (const Endpoint& home : homes) request(home, key, 2 * lookup.wait);
      plan_lookup(key, state, now + lookup.wait);
      ++lookups_made_.at(kind);
    }
  }
}

void Node::request(const Endpoint& host, const AddressKey& key, Time lease) {
  if (!peers_.at(host).link.takes_requests()) return;
  outbox_.add(host, {.key = key, .lease = lease});
  behind_.insert(host);
}

void Node::renew_follows(Time now) {
  std::erase_if(followers_, [&](const auto& entry) { return entry.second <= now; });
  for (auto next = follows_.begin(); next != follows_.end();) {
    const AddressKey key = next->first;
    if (now - next->second.needed < kInterest) {
      pursue(key, now);
      ++next;
      continue;
    }
    plan_lookup(key, next->second, kForever);
    if (--shares_.at(next->second.asker).follows == 0) shares_.erase(next->second.asker);
    next = follows_.erase(next);
    index_by_place(key);
  }
}

}  // namespace nearwire::fleet
