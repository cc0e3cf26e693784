// What the firewall of one network namespace knows: address translation, and when it forgets a connection.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <set>

#include "sockets/flow.hpp"
#include "sockets/netlink.hpp"

namespace nearwire::sockets {

class Conntrack {
 public:
  struct Entry {
    Flow beyond;        // the flow as it appears on the far side of the firewall
    bool outbound;      // `local` opened the connection
    bool is_rewritten;  // a helper, such as FTP's, reads its bytes and may change them, or it is renumbered
  };

  // `netns` must outlive it.
  explicit Conntrack(int netns);

  std::optional<Entry> find(const Flow& flow);

  // `find` sees only the default zone, and a search of the others walks the kernel's whole table. That is
  // worth it on the ports for which the kernel has helpers.
  static bool is_helpers_port(uint16_t port);
  // Both ends of each connection to that port which has a helper, in any zone.
  std::set<Flow> helped(int family, uint16_t port);

  // The ends of TCP connections whose peers have another address than they see, each with the connection as
  // its peer has it. It walks the kernel's whole table, unless the namespace has no entry in it.
  std::map<Flow, Flow> redirections();

  // How long it remembers a silent connection, if it tracks any.
  std::optional<std::chrono::seconds> idle_timeout();

  bool is_empty();

 private:
  int netns_;
  Netlink netlink_;
};

}  // namespace nearwire::sockets
