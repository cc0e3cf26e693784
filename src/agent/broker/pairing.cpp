#include "agent/broker/pairing.hpp"

#include <algorithm>

namespace nearwire::agent {
namespace {

using sockets::Endpoint;
using sockets::Flow;
using to_broker::Finding;
using wire::Reason;

constexpr size_t kLargestBatch = 256;
// Few connections share a local address and port, but a VM could offer many that seem to.
constexpr size_t kMostGuesses = 8;
// A proof that fails is tried again after 1 ms, and then after four times as long each time.
constexpr int kMostProofs = 4;

Flow flow_of(const wire::Offer& offer) {
  return {Endpoint::from(offer.local), Endpoint::from(offer.remote)};
}

}  // namespace

void Pairing::offer(Party& party, const wire::Offer& message) {
  withdraw(party, message.descriptor);
  if (party.vm.offers->room() <= 0) return party.refuse(message, Reason::kBudget);
  const Ticket ticket = ++tickets_;
  Offer& offer =
      offers_.emplace(ticket, Offer{ticket, &party, message, Claim(party.vm.offers, 1), Clock::now()})
          .first->second;
  by_descriptor_[party.session].emplace(message.descriptor, &offer);
  if (is_allowed(offer)) have_examined(offer);
}

void Pairing::restore(Party& party, const wire::Offer& message) {
  // Later, because this is called in the middle of sealing, and often for a party that is about to end.
  party.vm.turns->add([this, weak = party.weak_from_this(), message] {
    const auto owner = weak.lock();
    if (owner && find(owner->session, message.descriptor) == nullptr) offer(*owner, message);
  });
}

void Pairing::withdraw(const Party& party, int descriptor) {
  if (Offer* const earlier = find(party.session, descriptor)) erase(*earlier);
}

void Pairing::forget(const Party& party) {
  for (auto& own = by_descriptor_[party.session]; !own.empty();) erase(*own.begin()->second);
  by_descriptor_.erase(party.session);
}

Pairing::Offer* Pairing::find(SessionId session, int descriptor) const {
  const auto own = by_descriptor_.find(session);
  if (own == by_descriptor_.end()) return nullptr;
  const auto found = own->second.find(descriptor);
  return found == own->second.end() ? nullptr : found->second;
}

Pairing::Offer* Pairing::find(Ticket ticket) {
  const auto found = offers_.find(ticket);
  return found == offers_.end() ? nullptr : &found->second;
}

void Pairing::take_out_of_indexes(Offer& offer) {
  misnamed_.erase({Endpoint::from(offer.message.local), offer.ticket});
  if (offer.place) by_key(offer.key().flow.remote).erase(*offer.place);
  offer.place.reset();
}

void Pairing::erase(Offer& offer) {
  take_out_of_indexes(offer);
  offer.party->vm.unexamined.erase(offer.ticket);
  postponed_.erase(offer.ticket);
  by_descriptor_.at(offer.party->session).erase(offer.message.descriptor);
  offers_.erase(Ticket(offer.ticket));
}

void Pairing::reject(Offer& offer, Reason reason) {
  offer.party->refuse(offer.message, reason);
  erase(offer);
}

void Pairing::have_examined(Offer& offer) {
  Vm& vm = offer.party->vm;
  vm.unexamined.insert(offer.ticket);
  send_batch_soon(vm);
}

// Offers wait for a round, which all VMs share. That spares threads a wake-up for each, and one examination
// does for two ends that come in the same round. After a quiet spell the round is at once.
void Pairing::send_batch_soon(Vm& vm) {
  constexpr std::chrono::milliseconds kBetweenRounds{2};
  if (vm.unexamined.empty() || vm.examined_since) return;
  next_round_.emplace_back(vm.turns, &vm);
  if (next_round_.size() > 1) return;
  round_timer_.expires_at(last_round_ + kBetweenRounds);
  round_timer_.async_wait([this, &rota = vm.turns->rota()](std::error_code cancelled) {
    // After the other VMs have had their turns, and the broker has heard what they said.
    if (!cancelled) rota.join([this] { asio::post(round_timer_.get_executor(), [this] { hold_round(); }); });
  });
}

void Pairing::hold_round() {
  last_round_ = Clock::now();
  for (const auto& [alive, vm] : std::exchange(next_round_, {})) {
    if (!alive.expired()) send_batch(*vm);
  }
}

void Pairing::send_batch(Vm& vm) {
  if (vm.unexamined.empty() || vm.examined_since) return;
  vm.examined_since = Clock::now();
  to_local::Examine batch{vm.id, {}};
  while (!vm.unexamined.empty() && batch.items.size() < kLargestBatch) {
    Offer& offer = offers_.at(vm.unexamined.extract(vm.unexamined.begin()).value());
    const bool needs_key = !offer.place || !offer.guesses.empty();
    batch.items.push_back(
        {offer.ticket, offer.party->session, offer.message, std::exchange(offer.guesses, {}), needs_key});
  }
  local_(std::move(batch));
}

// The next batch goes first, so that it is examined while this one is paired.
void Pairing::take_findings(Vm& vm, const std::vector<Finding>& findings) {
  const Clock::time_point examined = vm.examined_since.value_or(Clock::time_point());
  vm.turns->add([this, &vm] {
    vm.examined_since.reset();
    send_batch_soon(vm);
  });
  for (const Finding& finding : findings)
    vm.turns->add([this, finding, examined] { take(finding, examined); });
}

std::optional<Pairing::Key> Pairing::key_for(const Vm& vm, const Finding& finding) {
  Flow flow = flow_of(finding.offer);
  if (finding.in_vm && finding.in_vm->outbound) flow = finding.in_vm->beyond;
  if (vm.owns(flow.remote.address) || flow.remote.address.is_loopback()) return Key{flow, &vm, {}};
  if (!vm.owns(flow.local.address)) {
    if ((finding.offer.flags & wire::Offer::kWithinVm) == 0) return std::nullopt;
    return Key{flow, &vm, {}};
  }
  if (finding.in_vm) flow = finding.in_vm->beyond;
  if (!vm.owns(flow.local.address)) return std::nullopt;
  if (finding.in_host && finding.in_host->outbound) flow = finding.in_host->beyond;
  return Key{flow, nullptr, vm.spec.tenant};
}

void Pairing::take(const Finding& finding, Clock::time_point examined) {
  Offer* const offer = find(finding.ticket);
  if (offer == nullptr) return;
  const bool is_first = !offer->place;
  if (is_first || (finding.is_named_right && flow_of(finding.offer) != flow_of(offer->message))) {
    auto key = finding.is_examined ? key_for(offer->party->vm, finding) : std::nullopt;
    if (!key) return reject(*offer, Reason::kUnverified);
    take_out_of_indexes(*offer);
    offer->message = finding.offer;
    offer->place = by_key(key->flow.remote).emplace(std::move(*key), offer);
  } else if (flow_of(finding.offer) != flow_of(offer->message)) {
    return;  // it was asked about under the name that it had before
  }
  const auto is_rewritten = [](const Finding::Translation& entry) { return entry && entry->is_rewritten; };
  if (is_rewritten(finding.in_vm) || (offer->key().inside == nullptr && is_rewritten(finding.in_host)))
    return reject(*offer, Reason::kRerouted);
  if (finding.is_true && finding.is_shared) return reject(*offer, Reason::kShared);
  offer->examined = examined;
  offer->is_true = finding.is_true;
  offer->sequences = finding.sequences;
  if (by_key(offer->key().flow.local).contains(offer->key().reversed())) return try_to_pair(*offer);
  if (is_first) see_through_hooks(*offer, finding);
}

// A socket hook, such as Cilium's, connects a client to a backend but has getpeername give the service's
// address. The kernel finds a socket quickly only by its true addresses. The backend's own offer suggests
// those, since its remote end is the client's local one. `offer` may be either of the two.
void Pairing::see_through_hooks(Offer& offer, const Finding& finding) {
  const Flow claimed = flow_of(offer.message);
  // No service has the address of a VM.
  if (finding.is_named_right || addresses_.is_near(offer.key().tenant, claimed.remote.address)) {
    tell_if_far(offer, finding);
    const Flow& flow = offer.key().flow;
    auto client = misnamed_.lower_bound({flow.remote, 0});
    for (size_t tries = 0; tries < kMostGuesses && client != misnamed_.end(); ++tries, ++client) {
      if (client->first.first != flow.remote) return;
      guess(*client->second, flow.local);
    }
    return;
  }
  misnamed_.emplace(std::pair(claimed.local, offer.ticket), &offer);
  ByKey& backends = by_key(claimed.local);
  auto backend = backends.lower_bound({{{}, claimed.local}, nullptr, {}});
  for (size_t tries = 0; tries < kMostGuesses && backend != backends.end(); ++tries, ++backend) {
    if (backend->first.flow.remote != claimed.local) return;
    guess(offer, backend->first.flow.local);
  }
}

void Pairing::guess(Offer& misnamed, const Endpoint& peer) {
  if (misnamed.guesses.size() < kMostGuesses) misnamed.guesses.push_back(peer);
  have_examined(misnamed);
}

// An address that a firewall translates may lead to this host for one connection, and away for the next.
void Pairing::tell_if_far(const Offer& offer, const Finding& finding) {
  const Key& key = offer.key();
  const wire::Endpoint& remote = offer.message.remote;
  if (key.inside != nullptr || addresses_.is_near(key.tenant, key.flow.remote.address) ||
      key.flow.remote != Endpoint::from(remote) ||
      (finding.in_host && finding.in_host->beyond.remote != key.flow.remote)) {
    return;
  }
  offer.party->tell(wire::Far{.address_hash = wire::hash_of_address(remote.address)});
}

bool Pairing::is_allowed(const Offer& offer) const {
  return !offer.party->vm.is_kept_on_tcp(policy_) && !policy_.ports.contains(offer.message.local.port) &&
         !policy_.ports.contains(offer.message.remote.port);
}

bool Pairing::is_held_by_policy(SessionId session, int descriptor) const {
  const Offer* const found = find(session, descriptor);
  if (found == nullptr) return false;
  const Offer& offer = *found;
  if (!is_allowed(offer) || !offer.place) return !is_allowed(offer);
  const ByKey& others = trees_[tree_of(offer.key().flow.local)];
  const auto other = others.find(offer.key().reversed());
  return other != others.end() && !is_allowed(*other->second);
}

bool Pairing::keeps(SessionId session, int descriptor) const {
  const Offer* const offer = find(session, descriptor);
  return offer != nullptr && offer->place;
}

void Pairing::retry_all() {
  for (auto& [ticket, offer] : offers_) {
    if (is_allowed(offer)) offer.place ? try_again(offer) : have_examined(offer);
  }
}

void Pairing::try_again(const Offer& offer) {
  offer.party->vm.turns->add([this, ticket = offer.ticket] {
    Offer* const still = find(ticket);
    if (still == nullptr) return;
    still->wanted_since = Clock::now();
    try_to_pair(*still);
  });
}

// If these were refused, a host with a spent budget would do nothing but hear them again.
void Pairing::postpone(Offer& one, Offer& other) {
  for (Offer* offer : {&one, &other}) {
    if (std::exchange(offer->was_postponed, true)) continue;
    offer->party->tell(wire::Refuse{
        .reason = static_cast<uint32_t>(Reason::kBudget), .token = offer->message.token, .is_kept = 1});
  }
  if (postponed_.empty()) retry_postponed_later();
  if (!postponed_.contains(other.ticket)) postponed_.insert(one.ticket);
}

void Pairing::retry_postponed_later() {
  static constexpr size_t kMostAtOnce = 256;
  retry_timer_.expires_after(std::chrono::milliseconds(250));
  retry_timer_.async_wait([this](std::error_code cancelled) {
    if (cancelled) return;
    for (size_t left = std::min(postponed_.size(), kMostAtOnce); left > 0; --left) {
      const auto next = postponed_.upper_bound(retried_last_);
      retried_last_ = postponed_.extract(next == postponed_.end() ? postponed_.begin() : next).value();
      try_again(offers_.at(retried_last_));
    }
    if (!postponed_.empty()) retry_postponed_later();
  });
}

// An earlier finding may be of a process that has since left the socket to its child, and would never answer.
// The time does not move while they wait, so two VMs with long queues cannot take turns at being stale.
bool Pairing::are_fresh(Offer& one, Offer& other) {
  const Clock::time_point oldest = std::max(one.wanted_since, other.wanted_since);
  for (Offer* offer : {&one, &other}) {
    if (offer->examined < oldest) have_examined(*offer);
  }
  return std::min(one.examined, other.examined) >= oldest;
}

bool Pairing::is_blocked(const Offer& one, const Offer& other) {
  const uint32_t acknowledged = one.sequences.value().unacknowledged + other.sequences.value().unacknowledged;
  bool is_either = false;
  for (const Offer* offer : {&one, &other}) {
    BlockedSockets& blocked = offer->party->vm.blocked;
    blocked.note_progress(offer->message.cookie, acknowledged);
    is_either |= blocked.contains(offer->message.cookie);
  }
  return is_either;
}

void Pairing::try_to_pair(Offer& ours) {
  const Key& key = ours.key();
  if (!is_allowed(ours) || key.flow.local == key.flow.remote) return;
  Offer* unproved = nullptr;
  bool awaits_findings = false;
  for (auto [other, end] = by_key(key.flow.local).equal_range(key.reversed()); other != end; ++other) {
    Offer& theirs = *other->second;
    if (!is_allowed(theirs)) continue;
    if (theirs.party == ours.party && (ours.message.flags & wire::Offer::kWithinVm) == 0) {
      reject(theirs, Reason::kOneProcess);
      return reject(ours, Reason::kOneProcess);
    }
    if (theirs.party->vm.supplier != ours.party->vm.supplier) {
      reject(theirs, Reason::kOtherKernel);
      return reject(ours, Reason::kOtherKernel);
    }
    if (!channels_.has_room_for({ours.party, ours.message.lane}, {theirs.party, theirs.message.lane}))
      return postpone(ours, theirs);
    if (!are_fresh(ours, theirs)) {
      awaits_findings = true;
      continue;
    }
    if (!ours.is_true) return reject(ours, Reason::kUnverified);
    if (!theirs.is_true) {
      reject(theirs, Reason::kUnverified);
      return try_again(ours);
    }
    if (!ours.sequences || !theirs.sequences ||
        !sockets::are_one_connection(*ours.sequences, *theirs.sequences)) {
      unproved = &theirs;
      continue;
    }
    if (is_blocked(ours, theirs)) {
      reject(theirs, Reason::kBlocked);
      return reject(ours, Reason::kBlocked);
    }
    const std::array parties{ours.party, theirs.party};
    const Pair pair{ours.message, theirs.message};
    erase(ours);
    erase(theirs);
    return channels_.place(parties, pair);
  }
  if (unproved != nullptr && !awaits_findings) prove_later(ours, *unproved);
}

// They may be ends of two connections, or the kernel may have been counting a packet. The later offer is the
// one to give up, so that a false one cannot drive out a true one that waits.
void Pairing::prove_later(Offer& one, Offer& other) {
  Offer& later = one.ticket > other.ticket ? one : other;
  if (++later.failed_proofs == kMostProofs) return reject(later, Reason::kUnverified);
  one.examined = other.examined = {};
  later.next_proof = std::make_unique<asio::steady_timer>(
      retry_timer_.get_executor(), std::chrono::milliseconds(1 << 2 * (later.failed_proofs - 1)));
  later.next_proof->async_wait([this, ticket = later.ticket](std::error_code cancelled) {
    if (const Offer* const still = cancelled ? nullptr : find(ticket)) try_again(*still);
  });
}

}  // namespace nearwire::agent
