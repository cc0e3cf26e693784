#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <unordered_map>

#include "agent/broker/address_book.hpp"
#include "agent/broker/channel_table.hpp"
#include "agent/broker/policy.hpp"
#include "protocol/wire/far_addresses.hpp"

namespace nearwire::agent {

// The offers that wait for their other end, and the decision that two of them are one connection. Their
// addresses only propose that, since translation can give two connections the same. Sequence numbers prove
// it.
//
// It asks the kernel nothing itself. The local part examines each offer as it comes, and again if its other
// end comes later.
class Pairing {
 public:
  Pairing(asio::io_context& loop, const to_local::Line& local, ChannelTable& channels, const Policy& policy,
          const AddressBook& addresses)
      : local_(local),
        channels_(channels),
        policy_(policy),
        addresses_(addresses),
        retry_timer_(loop),
        round_timer_(loop) {}

  // Replaces the party's earlier offer of that descriptor.
  void offer(Party& party, const wire::Offer& message);
  void take_findings(Vm& vm, const std::vector<to_broker::Finding>& findings);
  // Takes back an offer that was paired in vain, unless a newer one has come.
  void restore(Party& party, const wire::Offer& message);
  void withdraw(const Party& party, int descriptor);
  void forget(const Party& party);
  // Looks at every offer again, after a change of policy.
  void retry_all();

  // Offers that the policy forbids are kept unexamined, so that they pair as soon as it changes.
  [[nodiscard]] bool is_held_by_policy(SessionId session, int descriptor) const;
  // Whether the offer has been examined, and not refused.
  [[nodiscard]] bool keeps(SessionId session, int descriptor) const;
  [[nodiscard]] size_t size() const { return offers_.size(); }

 private:
  // A connection as it appears between its two ends, after any address translation.
  struct Key {
    sockets::Flow flow;
    const Vm* inside;  // null unless the connection never leaves this VM
    std::string tenant;

    [[nodiscard]] Key reversed() const { return {flow.reversed(), inside, tenant}; }
    // The offers with one remote end come together.
    bool operator<(const Key& other) const { return parts() < other.parts(); }
    // The ports come first, since they are the quickest to compare.
    [[nodiscard]] std::tuple<uint16_t, const sockets::Address&, uint16_t, const sockets::Address&, const Vm*,
                             const std::string&>
    parts() const {
      return {flow.remote.port, flow.remote.address, flow.local.port, flow.local.address, inside, tenant};
    }
  };
  struct Offer;
  // A false offer must not displace the true one, so a key may have several.
  using ByKey = std::multimap<Key, Offer*>;

  struct Offer {
    Ticket ticket;  // a later offer has a greater one
    Party* party;
    wire::Offer message;
    Claim claim;
    Clock::time_point wanted_since;          // when it came, or was last tried again
    std::optional<ByKey::iterator> place{};  // once it has been examined
    Clock::time_point examined{};            // no earlier than this, with these results
    bool is_true = false;
    std::optional<sockets::Sequences> sequences{};
    std::vector<sockets::Endpoint> guesses{};  // for its next examination
    bool was_postponed = false;                // its process has been told that there is no room
    int failed_proofs = 0;
    std::unique_ptr<asio::steady_timer> next_proof{};

    [[nodiscard]] const Key& key() const { return place.value()->first; }
  };

  // The tree with all offers that have this remote end.
  [[nodiscard]] ByKey& by_key(const sockets::Endpoint& remote) { return trees_[tree_of(remote)]; }
  [[nodiscard]] size_t tree_of(const sockets::Endpoint& remote) const {
    return (wire::hash_of_address(remote.address.bytes.data()) + remote.port) % trees_.size();
  }
  [[nodiscard]] Offer* find(Ticket ticket);
  [[nodiscard]] Offer* find(SessionId session, int descriptor) const;
  void erase(Offer& offer);
  void take_out_of_indexes(Offer& offer);
  void reject(Offer& offer, wire::Reason reason);

  void have_examined(Offer& offer);
  void send_batch_soon(Vm& vm);
  void hold_round();
  void send_batch(Vm& vm);
  void take(const to_broker::Finding& finding, Clock::time_point examined);
  static std::optional<Key> key_for(const Vm& vm, const to_broker::Finding& finding);
  void tell_if_far(const Offer& offer, const to_broker::Finding& finding);
  void see_through_hooks(Offer& offer, const to_broker::Finding& finding);
  void guess(Offer& misnamed, const sockets::Endpoint& peer);

  [[nodiscard]] bool is_allowed(const Offer& offer) const;
  // Has either examined again if that was before the other came, and is then false.
  bool are_fresh(Offer& one, Offer& other);
  // For two that are proved to be one connection.
  static bool is_blocked(const Offer& one, const Offer& other);
  void try_to_pair(Offer& offer);
  void try_again(const Offer& offer);
  void prove_later(Offer& one, Offer& other);
  void postpone(Offer& one, Offer& other);
  void retry_postponed_later();

  const to_local::Line& local_;
  ChannelTable& channels_;
  const Policy& policy_;
  const AddressBook& addresses_;
  std::unordered_map<Ticket, Offer> offers_;
  // One tree would be so deep that each offer met dozens of cache misses. See `by_key`.
  std::vector<ByKey> trees_{1024};
  std::unordered_map<SessionId, std::unordered_map<int, Offer*>> by_descriptor_;
  // Offers of connections that the kernel does not have under that name, by their local end and ticket.
  std::map<std::pair<sockets::Endpoint, Ticket>, Offer*> misnamed_;
  // Offers whose pairs wait for room in the budget. They are tried in rotation.
  std::set<Ticket> postponed_;
  Ticket retried_last_ = 0;
  asio::steady_timer retry_timer_;
  asio::steady_timer round_timer_;
  Clock::time_point last_round_;
  std::vector<std::pair<std::weak_ptr<Turns>, Vm*>> next_round_;  // each with a sign that it still exists
  Ticket tickets_ = 0;
};

}  // namespace nearwire::agent
