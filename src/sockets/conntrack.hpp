// What the firewall of one network namespace knows: address translation, and when it forgets a connection.
#pragma once

#include <chrono>
#include <map>
#include <optional>

#include "sockets/flow.hpp"
#include "sockets/netlink.hpp"

namespace nearwire::sockets {

// Construct it while the thread is in the namespace of interest.
class Conntrack {
 public:
  struct Entry {
    Flow beyond;    // the flow as it appears on the far side of the firewall
    bool outbound;  // `local` opened the connection
  };

  Conntrack();

  std::optional<Entry> find(const Flow& flow);

  // The TCP connections in the calling thread's namespace that are sent to another address than they asked
  // for, each with what it becomes. It walks the kernel's whole table, unless the namespace has no entry in
  // it.
  static std::map<Flow, Flow> redirections();

  // How long the calling thread's namespace remembers a silent connection, if it tracks any.
  static std::optional<std::chrono::seconds> idle_timeout();

 private:
  Netlink netlink_;
};

}  // namespace nearwire::sockets
