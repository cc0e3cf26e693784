// Hears in which network namespaces something has changed that may decide a packet's fate: links, addresses,
// routes, forwarding, tc, nftables, or conntrack's entries where a program has deleted them. It holds no
// namespace but the constructing thread's, and nothing here waits.
#pragma once

#include <array>
#include <set>

#include "sockets/netlink.hpp"

namespace nearwire::sockets {

class NetworkEvents {
 public:
  struct News {
    std::set<int> namespaces;  // by id
    bool is_partial = false;   // events were lost, so any namespace may have changed
  };

  NetworkEvents();

  // Returns the namespace's id, which it is given if it has none. Only those with an id are heard.
  int follow(int netns);
  [[nodiscard]] int own_id() const { return own_id_; }

  // One is readable when there may be news.
  [[nodiscard]] std::array<int, 2> descriptors() const {
    return {routing_.descriptor(), netfilter_.descriptor()};
  }
  // What has happened since the last call.
  News take();

 private:
  Netlink requests_{NETLINK_ROUTE};
  Netlink routing_{NETLINK_ROUTE};
  Netlink netfilter_{NETLINK_NETFILTER};
  int own_id_;
};

}  // namespace nearwire::sockets
