// What the fleet's news means for a container that has its host's own tenant.
//
// Such containers have the same addresses on every host, so no record says who is at the other end of their
// connections to other hosts. But a VM of any tenant may be, if it has the peer's address, or is on the host
// that has it and publishes a port. After the death of either, its host is asked which of those connections
// it had. The silence of either's host has them all asked. In both cases only their own silence ends them.
#pragma once

#include "agent/fleet/node.hpp"

namespace nearwire::fleet {

// Chooses between the ruling of a container's own tenant and that of Strangers. Call it in the host's
// namespace. Before Linux 6.9 it may wait for a lock of the whole machine's.
Ruling choose_ruling(const Ruling& own, Ruling strangers, const Address& peer, const Address& fleet_address,
                     Time now);

class Strangers {
 public:
  Strangers(Node& node, const HostBoot& self, uint64_t own_tenant)
      : node_(node), self_(self), own_tenant_(own_tenant) {}

  // Adds the keys by which the containers know these peers.
  [[nodiscard]] std::set<AddressKey> with_aliases(std::set<AddressKey> peers) const;
  // False if the peer is of another tenant, or its own tenant has a word on it.
  [[nodiscard]] bool covers(const AddressKey& peer) const;
  // True if that word is only of an end, so that the address may be in use on another host by now.
  [[nodiscard]] bool may_have_succeeded(const AddressKey& peer, Time now) const;
  Ruling rule(const Address& peer, const LocalVm& vm, Time now);
  // Has each question about a dead VM go to every host that may have had it, and a peer on another host be
  // followed under every tenant.
  std::vector<SocketQuery> addressed(const std::vector<SocketQuery>& queries, bool has_departed, Time now);

 private:
  [[nodiscard]] Directory::Dossiers stand_ins(const Address& peer) const;
  [[nodiscard]] bool is_fresh_doubt(const Directory::Dossier& vm, Time now) const;

  Node& node_;
  const HostBoot self_;
  const uint64_t own_tenant_;
};

}  // namespace nearwire::fleet
