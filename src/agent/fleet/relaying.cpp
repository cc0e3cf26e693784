// How a Node carries what its VMs' sweeps have to say about single connections, to the peers' hosts and back.
// Nothing here is repeated, since a sweep asks again.
#include <algorithm>
#include <span>

#include "agent/fleet/node.hpp"

namespace nearwire::fleet {
namespace {

using State = SocketQuery::State;

}  // namespace

// A VM that has left is no longer its host's to speak for.
bool LocalVm::is_addressed(const SocketQuery& query) const {
  if (query.state == State::kAskedOfDead) return false;
  if (query.state == State::kSilenced) return query.peer_incarnation == resident.incarnation;
  if (query.state != State::kAsked) return query.incarnation == resident.incarnation;
  return !departed && query.peer_incarnation == resident.incarnation;
}

void Node::relay(const LocalVm* vm, const std::vector<SocketQuery>& queries, Time now) {
  std::map<Endpoint, std::vector<SocketQuery>> by_host;
  for (SocketQuery query : queries) {
    if (query.state == State::kConnected) {
      if (vm != nullptr) follow({query.tenant, query.flow.remote.address}, now, vm->resident.incarnation);
      continue;
    }
    if (query.is_about_remains()) {
      query.host = self_.endpoint;
      if (follow_up_on_remains(query, now) && membership_.is_reachable(query.host))
        by_host[query.host].push_back(query);
      continue;
    }
    if (query.state == State::kDelivers || query.state == State::kDelivered) {
      const AddressRecord* dead = directory_.find({query.tenant, query.flow.remote.address});
      if (dead != nullptr && dead->is_seen_death() && dead->host == self_)
        directory_.note_delivering(dead->key, query.state == State::kDelivers);
      continue;
    }
    if (query.is_reply_of_dead()) {
      if (membership_.is_reachable(query.host)) by_host[query.host].push_back(query);
      continue;
    }
    if (query.state == State::kSilenced) {
      const AddressRecord* dead = directory_.find({query.tenant, query.flow.local.address});
      if (dead == nullptr || dead->fate != VmFate::kDead || dead->host != self_) continue;
      query.incarnation = dead->incarnation;
      query.is_delivering = directory_.dossier(dead->key)->is_delivering(now);
    } else if (vm == nullptr ||
               (query.state != State::kAsked && query.state != State::kAskedOfDead && vm->departed)) {
      continue;
    }
    if (query.state == State::kPinged) {
      const Directory::Dossier* peer = directory_.dossier({query.tenant, query.flow.remote.address});
      if (peer == nullptr || peer->record.fate != VmFate::kRunning || peer->departed) continue;
      // Late answers show a queue in front of that host, so a prompt one among them has come from elsewhere.
      const Endpoint& host = peer->record.host.endpoint;
      if (now - query.asked > kPressingAt || !membership_.answers_late(host, now))
        membership_.note_prompt(host, query.asked);
      continue;
    }
    if (query.state == State::kAsked || query.state == State::kAskedOfDead)
      query.incarnation = vm->resident.incarnation;
    if (query.state == State::kAsked || query.state == State::kSilenced) {
      const AddressRecord* peer = directory_.find({query.tenant, query.flow.remote.address});
      if (peer == nullptr || peer->fate != VmFate::kRunning) continue;
      query.peer_incarnation = peer->incarnation;
      query.host = peer->host.endpoint;
    }
    if (query.host == self_.endpoint) {
      effects_.queries.push_back(query);
    } else if (membership_.is_reachable(query.host)) {
      by_host[query.host].push_back(query);
    }
  }
  for (const auto& [host, all] : by_host) {
    // The news of the death may be waiting for an earlier update's answer, and must come first.
    std::vector<const Directory::Dossier*> dead;
    for (const SocketQuery& query : all) {
      if (query.state != State::kSilenced) continue;
      const Directory::Dossier* known = directory_.dossier({query.tenant, query.flow.local.address});
      if (std::ranges::count(dead, known) == 0) dead.push_back(known);
    }
    send_records(dead, host, now);
    // Behind a cut in one direction that host is still heard, and only the probes show it.
    const std::optional<Endpoint>& last_bridge = peers_.at(host).bridge;
    const auto through =
        last_bridge && membership_.is_unanswered(host, now) ? last_bridge : bridge_to(host, now);
    for (size_t start = 0; start < all.size(); start += kQueriesPerMessage) {
      const auto part = std::span(all).subspan(start, std::min(kQueriesPerMessage, all.size() - start));
      send(DatagramKind::kQueries, host, now, {.queries = {part.begin(), part.end()}}, through);
    }
  }
}

// `query` comes from `query.host`, which may be this one. True if it has become something to send there.
bool Node::follow_up_on_remains(SocketQuery& query, Time now) {
  const Directory::Dossier* dead = directory_.dossier({query.tenant, query.flow.remote.address});
  if (dead == nullptr || !dead->record.is_seen_death()) return false;
  const Endpoint& its_host = dead->record.host.endpoint;
  if (query.host == self_.endpoint) query.peer_incarnation = dead->record.incarnation;
  if (query.peer_incarnation != dead->record.incarnation) return false;
  if (query.state != State::kAskedOfRemains) {
    if (query.host != its_host) return false;
    if (query.state != State::kRemainsUnknown) directory_.note_remains(dead->record.key, query.state);
    if (its_host != self_.endpoint) directory_.note_delivering(dead->record.key, query.is_delivering);
    membership_.note_prompt(its_host, query.asked);
    return false;
  }
  if (query.host == self_.endpoint) {
    query.host = its_host;
  } else {
    query.state = dead->remains;
    query.is_delivering = dead->is_delivering(now);
  }
  return true;
}

void Node::take_queries(const Incoming& incoming, Time now) {
  for (SocketQuery query : incoming.message.queries) {
    query.host = incoming.message.from;
    if (query.is_about_remains()) {
      if (follow_up_on_remains(query, now))
        send(DatagramKind::kQueries, query.host, now, {.queries = {query}}, incoming.through);
      continue;
    }
    effects_.queries.push_back(query);
    if (query.state != State::kSilenced) continue;
    // A queue keeps its order, so all that the VM sent has come before this.
    const AddressRecord* dead = directory_.find({query.tenant, query.flow.local.address});
    if (dead == nullptr || dead->fate != VmFate::kDead || dead->incarnation != query.incarnation) continue;
    if (query.is_delivering) directory_.note_delivering(dead->key, true);
    directory_.note_silenced(dead->key,
                             incoming.sent - dead->since < kPromptSilencing ? earliest_arrival(now) : kNever);
  }
}

}  // namespace nearwire::fleet
