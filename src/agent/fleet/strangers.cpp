#include "agent/fleet/strangers.hpp"

#include <algorithm>

#include "sockets/routes.hpp"

namespace nearwire::fleet {
namespace {

// The last at that address, if a host saw it. One with no version was presumed, or came after the news of a
// next owner.
const AddressRecord* witnessed_death(const Directory::Dossier& vm) {
  const AddressRecord* death = vm.record.fate == VmFate::kDead ? &vm.record : vm.death.get();
  if (death == nullptr || !death->is_seen_death() || death->version == 0) return nullptr;
  return death != &vm.record && death->since < vm.predecessor_died ? nullptr : death;
}

// Until its host has said that it left none.
bool may_owe_bytes(const Directory::Dossier& vm, Time now) {
  using enum SocketQuery::State;
  const AddressRecord* death = witnessed_death(vm);
  return death != nullptr && now < death->since + kLongestDrain &&
         (death != &vm.record || (vm.remains != kNothingRemains && vm.remains != kLinkRemains));
}

// Such as that of the containers' bridge, where each host has the same addresses.
bool is_in_private_subnet(const Address& peer, const Address& fleet_address) {
  return std::ranges::any_of(sockets::own_subnets(peer.family()), [&](const sockets::Subnet& subnet) {
    return subnet.contains(peer) && !subnet.contains(fleet_address);
  });
}

}  // namespace

Ruling choose_ruling(const Ruling& own, Ruling strangers, const Address& peer, const Address& fleet_address,
                     Time now) {
  if (strangers.reset_before == kNever && strangers.presumption == Presumption::kNone) return own;
  strangers.drained_by = own.reset_before;
  if (!is_in_private_subnet(peer, fleet_address)) return strangers;
  // The peer is likely to be a neighbour, so only a host's word that it had the very connection counts.
  if (!strangers.needs_claim || now < own.reset_before + kLongestDrain + kErrorDue) return own;
  strangers.takes_maybe = false;
  strangers.presumption = Presumption::kNone;
  return strangers;
}

std::set<AddressKey> Strangers::with_aliases(std::set<AddressKey> peers) const {
  std::set<AddressKey> aliases;
  for (const AddressKey& key : peers) {
    const AddressRecord* known = node_.directory().find(key);
    if (known == nullptr || known->host.boot == self_.boot) continue;
    for (const Address& address : {key.address, known->host.endpoint.address})
      aliases.insert({own_tenant_, address});
  }
  peers.merge(aliases);
  return peers;
}

bool Strangers::covers(const AddressKey& peer) const {
  if (peer.tenant != own_tenant_ || peer.address.is_link_local()) return false;
  // A container that has been dumped here may be any host's by now.
  const Directory::Dossier* known = node_.directory().dossier(peer);
  return known == nullptr || (known->record.time_to_restore() != Time() && !known->missing_since);
}

bool Strangers::may_have_succeeded(const AddressKey& peer, Time now) const {
  if (peer.tenant != own_tenant_ || peer.address.is_link_local()) return false;
  const Directory::Dossier* known = node_.directory().dossier(peer);
  return known != nullptr && (known->record.fate == VmFate::kRemoved || known->record.is_seen_death()) &&
         !known->is_delivering(now);
}

bool Strangers::is_fresh_doubt(const Directory::Dossier& vm, Time now) const {
  const Time patience = node_.patience_with(vm.record.host.endpoint);
  if (vm.is_adrift()) return now < vm.missing_since.value_or(vm.learned) + patience + kLongestDoubt;
  if (vm.record.fate != VmFate::kRunning) return false;
  const auto silence = node_.membership().silence_of(vm.record.host.endpoint);
  return !silence || now < silence->began + patience + kLongestDoubt;
}

Directory::Dossiers Strangers::stand_ins(const Address& peer) const {
  Directory::Dossiers vms = node_.directory().with_address(peer);
  std::ranges::copy_if(
      node_.directory().on_host(peer), std::back_inserter(vms),
      [](const Directory::Dossier* vm) { return !vm->departed && vm->record.anchor != kVanished; });
  std::erase_if(vms, [&](const Directory::Dossier* vm) { return vm->record.host.boot == self_.boot; });
  return vms;
}

// With no `vacant_since`, a socket has to stay silent for longer than a short partition.
Ruling Strangers::rule(const Address& peer, const LocalVm& vm, Time now) {
  Ruling worst;
  bool may_deliver = false;
  const AddressKey own{own_tenant_, peer};
  const Time own_ended = covers(own) ? kNever : node_.directory().find(own)->since;
  for (const Directory::Dossier* known : stand_ins(peer)) {
    // A mere twin must not hold up the errors for the end of this host's container.
    if (known->born < own_ended && now < own_ended + kErrorDue) continue;
    // What the container hears is no sign of that VM's life.
    const Ruling ruling = node_.consult(known->record.key, kNever, vm, now);
    const bool can_be_asked = witnessed_death(*known) != nullptr;
    const bool counts = can_be_asked || known->record.key.address == peer;
    if (counts && ruling.reset_before > std::max(worst.reset_before, own_ended)) {
      worst.reset_before = ruling.reset_before;
      worst.settled_at = ruling.settled_at;
      worst.needs_claim = can_be_asked;
      worst.needs_link = can_be_asked && vm.departed;
      // In its blackout, a departed container hears no living peer either.
      worst.takes_maybe = known->record.key.address == peer && !vm.departed;
    }
    if (vm.departed && may_owe_bytes(*known, now)) may_deliver = true;
    if (ruling.presumption > worst.presumption && is_fresh_doubt(*known, now)) {
      worst.presumption = ruling.presumption;
      worst.doubted_from = ruling.doubted_from;
    }
  }
  if (may_deliver && worst.needs_link) worst.remains = SocketQuery::State::kBytesRemain;
  return worst;
}

std::vector<SocketQuery> Strangers::addressed(const std::vector<SocketQuery>& queries, bool has_departed,
                                              Time now) {
  std::vector<SocketQuery> all;
  std::map<Address, std::set<Endpoint>> hosts_by_peer;
  for (const SocketQuery& query : queries) {
    if (query.state == SocketQuery::State::kConnected && query.tenant == own_tenant_) {
      const AddressKey peer{own_tenant_, query.flow.remote.address};
      if (covers(peer) ||
          (may_have_succeeded(peer, now) && now > node_.directory().find(peer)->since + kShortCut))
        all.emplace_back(query).tenant = kEveryTenant;
      continue;
    }
    if (query.state != SocketQuery::State::kAskedOfDead) {
      all.push_back(query);
      continue;
    }
    const auto [entry, is_new] = hosts_by_peer.try_emplace(query.flow.remote.address);
    auto& [peer, hosts] = *entry;
    if (is_new) {
      for (const Directory::Dossier* known : stand_ins(peer)) {
        if (const AddressRecord* death = witnessed_death(*known)) hosts.insert(death->host.endpoint);
        if (has_departed && may_owe_bytes(*known, query.asked)) {
          all.push_back({.state = SocketQuery::State::kAskedOfRemains,
                         .tenant = known->record.key.tenant,
                         .flow = {{}, {known->record.key.address, 0}},
                         .asked = query.asked});
        }
        if (known->death && known->record.key.address == peer) hosts.insert(known->death->host.endpoint);
      }
    }
    for (const Endpoint& host : hosts) all.emplace_back(query).host = host;
  }
  return all;
}

}  // namespace nearwire::fleet
