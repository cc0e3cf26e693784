// What the firewall of one network namespace knows: address translation, and when it forgets a connection.
#pragma once

#include <chrono>
#include <optional>

#include "sockets/flow.hpp"
#include "sockets/netlink.hpp"

namespace nearwire::agent {

// Construct it while the thread is in the namespace of interest.
class Conntrack {
 public:
  struct Entry {
    sockets::Flow beyond;  // the flow as it appears on the far side of the firewall
    bool outbound;         // `local` opened the connection
  };

  Conntrack();

  std::optional<Entry> find(const sockets::Flow& flow);

  // How long the calling thread's namespace remembers a silent connection, if it tracks any.
  static std::optional<std::chrono::seconds> idle_timeout();

 private:
  sockets::Netlink netlink_;
};

}  // namespace nearwire::agent
