#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>

#include "agent/fleet/record.hpp"

namespace nearwire::fleet {

struct Swept {
  size_t reset = 0;
  std::set<sockets::Flow> doubtful;  // to be challenged
  std::set<Address> unsettled;  // peers to look at again: a challenge may get lost, or a case was too close
  std::set<Address> pending;    // peers with no ruling yet
  std::set<Address> asked;      // peers that have been asked for a sign of life
  std::set<Address> spared;     // peers presumed lost, that have lately given one
  std::map<Address, Time> deferred;  // peers to look at when their rulings are final
};

// See sockets::Conntrack::redirections.
using Redirections = std::map<sockets::Flow, sockets::Flow>;

// A VM's network namespace, and the means to look into it. Opaque, as the kernel's TCP header clashes with
// Asio.
struct Territory;
std::shared_ptr<Territory> open_territory(int netns);

// Applies rulings to the TCP sockets in a network namespace: those connected to `peers`, or all if it is
// empty.
// The peer of a socket that is connected to a service address is the backend that a firewall chose for it.
Swept sweep(Territory& vm, std::set<Address> peers, const Redirections& by_host,
            const std::function<Ruling(const Address&)>& ruling_for);

// See sockets::Injector::challenge. `flows` are those of the VM's own sockets.
void challenge(Territory& vm, std::span<const sockets::Flow> flows);

}  // namespace nearwire::fleet
