// Service addresses: those that a network namespace replaces by the address of a backend, with its firewall's
// DNAT or with IPVS. A masquerade hides a client from its server in the same way.
#pragma once

#include <istream>
#include <span>

#include "sockets/conntrack.hpp"

namespace nearwire::sockets {

// The ends of TCP connections whose peers have another address than they see, each with the true one.
using Redirections = std::map<Flow, Flow>;

// Reads a table in the form of /proc/net/ip_vs_conn.
Redirections parse_ipvs_connections(std::istream& table);

class Services {
 public:
  // `netns` must outlive it.
  explicit Services(int netns) : netns_(netns), conntrack_(netns) {}

  // It walks the kernel's whole tables, unless the namespace has nothing in them.
  Redirections redirections();
  // Those of some flows, with no walk. Nothing if only a walk can tell.
  std::optional<Redirections> look_up(std::span<const Flow> flows);

 private:
  int netns_;
  Conntrack conntrack_;
};

}  // namespace nearwire::sockets
