#include "agent/pairing/pairing.hpp"

#include <algorithm>
#include <climits>

#include "base/log.hpp"
#include "sockets/sequences.hpp"

namespace nearwire::agent {
namespace {

using sockets::Flow;
using wire::Reason;

// Few connections share a local address and port, but a VM could offer many that seem to.
constexpr int kMostGuesses = 8;
// A proof that fails is tried again after 1 ms, and then after four times as long each time.
constexpr int kMostProofs = 4;

Flow flow_of(const wire::Offer& offer) {
  return {sockets::Endpoint::from(offer.local), sockets::Endpoint::from(offer.remote)};
}

std::optional<TcpTable::Socket> socket_of(const Session& session, const wire::Offer& offer) {
  return session.vm().tcp.find({flow_of(offer), offer.cookie, static_cast<uint32_t>(offer.interface),
                                session.shared_process(), offer.descriptor});
}

sockets::SocketPlace place_of(const Session& session, const wire::Offer& offer) {
  return {session.vm().netns.descriptor.get(), flow_of(offer), static_cast<uint32_t>(offer.interface)};
}

// Whether the VM has that very connection now, and the process holds it.
bool is_true(const Session& session, const wire::Offer& offer) {
  const auto held = session.process().socket_at(offer.descriptor);
  const auto socket = held ? socket_of(session, offer) : std::nullopt;
  return socket && socket->established && socket->inode == held->inode && socket->uid == held->uid;
}

}  // namespace

Pairing::Pairing(asio::io_context& loop, ChannelTable& channels, const Policy& policy,
                 Conntrack& host_conntrack)
    : channels_(channels), policy_(policy), host_conntrack_(host_conntrack), retry_timer_(loop) {
  if (const int refusal = sockets::bpf_refusal())
    log::warning("bpf_refused", {{"error", std::generic_category().message(refusal)}});
}

// Every offer is translated, not only those to unknown addresses: to avoid a clash with a translated
// connection, the firewall can give a plain one the ports that a third believes it has.
std::optional<Pairing::Key> Pairing::key_for(Vm& vm, const wire::Offer& message) {
  Flow flow = flow_of(message);
  const auto own = vm.conntrack.find(flow);
  if (own && own->outbound) flow = own->beyond;
  if (vm.owns(flow.remote.address) || flow.remote.address.is_loopback()) return Key{flow, &vm, {}};
  if (!vm.owns(flow.local.address)) {
    if ((message.flags & wire::Offer::kWithinVm) == 0) return std::nullopt;
    return Key{flow, &vm, {}};
  }
  if (own) flow = own->beyond;
  if (!vm.owns(flow.local.address)) return std::nullopt;
  if (const auto host = host_conntrack_.find(flow); host && host->outbound) flow = host->beyond;
  return Key{flow, nullptr, vm.spec.tenant};
}

std::optional<Pairing::Offer> Pairing::keep(Session& session, const wire::Offer& message) {
  Vm& vm = session.vm();
  const bool has_room = vm.offers->room() > 0;
  auto key = has_room && sockets::bpf_refusal() == 0 ? key_for(vm, message) : std::nullopt;
  if (!key) {
    refuse(session, message, has_room ? Reason::kUnverified : Reason::kBudget);
    return std::nullopt;
  }
  const auto offer =
      offers_.emplace(std::move(*key), Entry{&session, message, Claim(vm.offers, 1), ++serials_});
  by_descriptor_.emplace(std::pair(&session, message.descriptor), offer);
  return offer;
}

void Pairing::withdraw(const Session& session, int descriptor) {
  if (const auto earlier = find(&session, descriptor)) erase(*earlier);
}

void Pairing::offer(Session& session, const wire::Offer& message) {
  withdraw(session, message.descriptor);
  const auto offer = keep(session, message);
  if (!offer) return;
  const Key& key = (*offer)->first;
  if (offers_.contains({key.flow.reversed(), key.inside, key.tenant})) return try_to_pair(*offer);
  see_through_hooks(*offer);
}

// A socket hook, such as Cilium's, connects a client to a backend but has getpeername give the service's
// address. The kernel finds a socket quickly only by its true addresses. The backend's own offer suggests
// those, since its remote end is the client's local one. `offer` may be either of the two.
void Pairing::see_through_hooks(Offer offer) {
  const Entry& entry = offer->second;
  const Flow claimed = flow_of(entry.message);
  // No service has the address of a VM, so the usual offer is spared this lookup.
  if (near_.contains({offer->first.tenant, claimed.remote.address}) ||
      socket_of(*entry.session, entry.message)) {
    tell_if_far(offer);
    const Flow flow = offer->first.flow;
    auto client = misnamed_.lower_bound({flow.remote, 0});
    for (int tries = 0; tries < kMostGuesses && client != misnamed_.end(); ++tries, ++client) {
      if (client->first.first != flow.remote || rename_peer(client->second, flow.local)) return;
    }
    return;
  }
  misnamed_.emplace(std::pair(claimed.local, entry.serial), offer);
  auto backend = offers_.lower_bound({{{}, claimed.local}, nullptr, {}});
  for (int tries = 0; tries < kMostGuesses && backend != offers_.end(); ++tries, ++backend) {
    const Flow& flow = backend->first.flow;
    if (flow.remote != claimed.local || rename_peer(offer, flow.local)) return;
  }
}

// An address that a firewall translates may lead to this host for one connection, and away for the next.
void Pairing::tell_if_far(Offer offer) {
  const Key& key = offer->first;
  Session& session = *offer->second.session;
  const wire::Endpoint& remote = offer->second.message.remote;
  if (key.inside != nullptr || near_.contains({key.tenant, key.flow.remote.address}) ||
      key.flow.remote != sockets::Endpoint::from(remote)) {
    return;
  }
  if (const auto host = host_conntrack_.find(key.flow); host && host->beyond.remote != key.flow.remote)
    return;
  told_of_far_.insert(&session);
  session.send(wire::Far{.address_hash = wire::hash_of_address(remote.address)});
}

void Pairing::set_near(Addresses addresses) {
  for (const auto& entry : addresses) {
    if (near_.contains(entry)) continue;
    const uint32_t hash = wire::hash_of_address(entry.second.bytes.data());
    for (const Session* session : told_of_far_) session->mailbox().mark_arrival(hash);
  }
  near_ = std::move(addresses);
}

// If the offer's socket is really connected to `peer`, makes the offer again with that name.
bool Pairing::rename_peer(Offer offer, sockets::Endpoint peer) {
  Session& session = *offer->second.session;
  wire::Offer message = offer->second.message;
  std::ranges::copy(peer.address.bytes, message.remote.address);
  message.remote.port = peer.port;
  if (!socket_of(session, message)) return false;
  erase(offer);
  if (const auto renamed = keep(session, message)) try_to_pair(*renamed);
  return true;
}

void Pairing::restore(Session& session, const wire::Offer& message) {
  // Later, because this is called in the middle of sealing, and often for a session that is about to end.
  session.vm().turns->add([this, owner = session.shared_from_this(), message] {
    if (owner->is_open() && !find(owner.get(), message.descriptor)) offer(*owner, message);
  });
}

std::optional<Pairing::Offer> Pairing::find(const Session* session, int descriptor) const {
  const auto found = by_descriptor_.find({session, descriptor});
  return found == by_descriptor_.end() ? std::nullopt : std::optional(found->second);
}

void Pairing::erase(Offer offer) {
  postponed_.erase({offer->second.session, offer->second.message.descriptor});
  by_descriptor_.erase({offer->second.session, offer->second.message.descriptor});
  misnamed_.erase({flow_of(offer->second.message).local, offer->second.serial});
  offers_.erase(offer);
}

void Pairing::reject(Offer offer, Reason reason) {
  refuse(*offer->second.session, offer->second.message, reason);
  erase(offer);
}

void Pairing::forget(const Session& session) {
  told_of_far_.erase(&session);
  auto next = by_descriptor_.lower_bound({&session, INT_MIN});
  while (next != by_descriptor_.end() && next->first.first == &session) erase((next++)->second);
}

bool Pairing::is_allowed(const Entry& entry) const {
  return !policy_.drained && !policy_.vms.contains(entry.session->vm().spec.name) &&
         !policy_.ports.contains(entry.message.local.port) &&
         !policy_.ports.contains(entry.message.remote.port);
}

bool Pairing::is_held_by_policy(const Session& session, int descriptor) const {
  const auto offer = find(&session, descriptor);
  if (!offer) return false;
  const Key& key = (*offer)->first;
  const auto other = offers_.find({key.flow.reversed(), key.inside, key.tenant});
  return !is_allowed((*offer)->second) || (other != offers_.end() && !is_allowed(other->second));
}

void Pairing::retry_all() {
  for (auto offer = offers_.begin(); offer != offers_.end(); ++offer) try_to_pair_later(offer);
}

void Pairing::try_to_pair_later(Offer offer) {
  const Entry& entry = offer->second;
  entry.session->vm().turns->add([this, session = entry.session, descriptor = entry.message.descriptor] {
    if (const auto still = find(session, descriptor)) try_to_pair(*still);
  });
}

// If these were refused, a host with a spent budget would do nothing but hear them again.
void Pairing::postpone(Offer one, Offer other) {
  for (Entry* entry : {&one->second, &other->second}) {
    if (std::exchange(entry->was_postponed, true)) continue;
    entry->session->send(wire::Refuse{
        .reason = static_cast<uint32_t>(Reason::kBudget), .token = entry->message.token, .is_kept = 1});
  }
  if (postponed_.empty()) retry_postponed_later();
  postponed_.emplace(one->second.session, one->second.message.descriptor);
}

void Pairing::retry_postponed_later() {
  static constexpr size_t kMostAtOnce = 256;
  retry_timer_.expires_after(std::chrono::milliseconds(250));
  retry_timer_.async_wait([this](std::error_code cancelled) {
    if (cancelled) return;
    for (size_t left = std::min(postponed_.size(), kMostAtOnce); left > 0; --left) {
      const auto next = postponed_.upper_bound(retried_last_);
      retried_last_ = postponed_.extract(next == postponed_.end() ? postponed_.begin() : next).value();
      try_to_pair_later(by_descriptor_.at(retried_last_));
    }
    if (!postponed_.empty()) retry_postponed_later();
  });
}

void Pairing::try_to_pair(Offer offer) {
  const Key& key = offer->first;
  const Entry& ours = offer->second;
  if (!is_allowed(ours) || key.flow.local == key.flow.remote) return;
  bool lacks_proof = false;
  auto [other, end] = offers_.equal_range({key.flow.reversed(), key.inside, key.tenant});
  for (; other != end; ++other) {
    const Entry& theirs = other->second;
    if (!is_allowed(theirs)) continue;
    if (theirs.session == ours.session && (ours.message.flags & wire::Offer::kWithinVm) == 0) {
      reject(other, Reason::kOneProcess);
      return reject(offer, Reason::kOneProcess);
    }
    if (!channels_.has_room_for({ours.session, ours.message.lane}, {theirs.session, theirs.message.lane}))
      return postpone(offer, other);
    // This comes first, so that the checks of the cookies show whose numbers were read.
    const bool is_proved = sockets::are_one_connection(place_of(*ours.session, ours.message),
                                                       place_of(*theirs.session, theirs.message));
    if (!is_true(*ours.session, ours.message)) return reject(offer, Reason::kUnverified);
    if (!is_true(*theirs.session, theirs.message)) {
      reject(other, Reason::kUnverified);
      return try_to_pair_later(offer);
    }
    lacks_proof = !is_proved;
    if (lacks_proof) continue;
    const std::array sessions{ours.session, theirs.session};
    const Pair pair{ours.message, theirs.message};
    erase(offer);
    erase(other);
    return channels_.place(sessions, pair);
  }
  if (lacks_proof) prove_later(offer);
}

// The other offer may be an end of another connection, or the kernel may have been counting a packet.
void Pairing::prove_later(Offer offer) {
  Entry& entry = offer->second;
  if (++entry.failed_proofs == kMostProofs) return reject(offer, Reason::kUnverified);
  entry.next_proof.emplace(retry_timer_.get_executor(),
                           std::chrono::milliseconds(1 << 2 * (entry.failed_proofs - 1)));
  entry.next_proof->async_wait(
      [this, session = entry.session, descriptor = entry.message.descriptor](std::error_code cancelled) {
        if (cancelled) return;
        if (const auto still = find(session, descriptor)) try_to_pair_later(*still);
      });
}

}  // namespace nearwire::agent
