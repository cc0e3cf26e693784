#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>

#include "agent/channels/channel_table.hpp"
#include "agent/vms/policy.hpp"

namespace nearwire::agent {

// The offers that wait for their other end, and the decision that two of them are one connection. Their
// addresses only propose that, since translation can give two connections the same. Sequence numbers prove
// it.
class Pairing {
 public:
  Pairing(asio::io_context& loop, ChannelTable& channels, const Policy& policy, Conntrack& host_conntrack);

  // Replaces the session's earlier offer of that descriptor.
  void offer(Session& session, const wire::Offer& message);
  // Takes back an offer that was paired in vain, unless a newer one has come.
  void restore(Session& session, const wire::Offer& message);
  void withdraw(const Session& session, int descriptor);
  void forget(const Session& session);
  // The addresses of the VMs that are here, each with its tenant. See protocol/wire/far_addresses.hpp.
  using Addresses = std::set<std::pair<std::string, sockets::Address>>;
  void set_near(Addresses addresses);
  // Looks at every offer again, after a change of policy.
  void retry_all();

  // Offers that the policy forbids are kept, so that they pair as soon as it changes.
  [[nodiscard]] bool is_held_by_policy(const Session& session, int descriptor) const;
  [[nodiscard]] size_t size() const { return offers_.size(); }

 private:
  // A connection as it appears between its two ends, after any address translation.
  struct Key {
    sockets::Flow flow;
    const Vm* inside;  // null unless the connection never leaves this VM
    std::string tenant;

    // The offers with one remote end come together.
    bool operator<(const Key& other) const {
      return std::tie(flow.remote, flow.local, inside, tenant) <
             std::tie(other.flow.remote, other.flow.local, other.inside, other.tenant);
    }
  };
  struct Entry {
    Session* session;
    wire::Offer message;
    Claim claim;
    uint64_t serial;
    bool was_postponed = false;  // its guest has been told that there is no room
    int failed_proofs = 0;
    std::optional<asio::steady_timer> next_proof{};
  };
  // A false offer must not displace the true one, so a key may have several.
  using Offers = std::multimap<Key, Entry>;
  using Offer = Offers::iterator;

  std::optional<Key> key_for(Vm& vm, const wire::Offer& message);
  std::optional<Offer> keep(Session& session, const wire::Offer& message);
  [[nodiscard]] std::optional<Offer> find(const Session* session, int descriptor) const;
  void erase(Offer offer);
  void reject(Offer offer, wire::Reason reason);

  void tell_if_far(Offer offer);
  void see_through_hooks(Offer offer);
  bool rename_peer(Offer offer, sockets::Endpoint peer);

  [[nodiscard]] bool is_allowed(const Entry& entry) const;
  void try_to_pair(Offer offer);
  void try_to_pair_later(Offer offer);
  void prove_later(Offer offer);
  void postpone(Offer one, Offer other);
  void retry_postponed_later();

  ChannelTable& channels_;
  const Policy& policy_;
  Conntrack& host_conntrack_;
  Offers offers_;
  std::map<std::pair<const Session*, int>, Offer> by_descriptor_;
  // Offers of connections that the kernel does not have under that name, by their local end and serial.
  std::map<std::pair<sockets::Endpoint, uint64_t>, Offer> misnamed_;
  Addresses near_;
  std::set<const Session*> told_of_far_;
  // Offers whose pairs wait for room in the budget, as in `by_descriptor_`. They are tried again in rotation.
  std::set<std::pair<const Session*, int>> postponed_;
  std::pair<const Session*, int> retried_last_{};
  asio::steady_timer retry_timer_;
  uint64_t serials_ = 0;
};

}  // namespace nearwire::agent
