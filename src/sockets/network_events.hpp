// Hears when something has changed in one network namespace that may decide a packet's fate: links,
// addresses, routes, forwarding, tc, nftables, or conntrack's entries where a program has deleted them.
//
// Sockets that heard all namespaces could not tell whose events they had lost.
#pragma once

#include <array>

#include "sockets/netlink.hpp"

namespace nearwire::sockets {

// It is of the constructing thread's namespace, and keeps that alive. Only its destructor can wait.
class NetworkEvents {
 public:
  NetworkEvents();

  // One is readable when there may be news.
  [[nodiscard]] std::array<int, 2> descriptors() const {
    return {routing_.descriptor(), netfilter_.descriptor()};
  }
  // Whether there has been a change since the last call.
  bool take();

 private:
  Netlink routing_{NETLINK_ROUTE};
  Netlink netfilter_{NETLINK_NETFILTER};
};

}  // namespace nearwire::sockets
