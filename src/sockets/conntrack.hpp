// What the firewall of one network namespace knows: address translation, and when it forgets a connection.
#pragma once

#include <chrono>
#include <map>
#include <optional>

#include "base/descriptor.hpp"
#include "sockets/flow.hpp"
#include "sockets/netlink.hpp"

namespace nearwire::sockets {

class Conntrack {
 public:
  struct Entry {
    Flow beyond;    // the flow as it appears on the far side of the firewall
    bool outbound;  // `local` opened the connection
  };

  // `netns` must outlive it.
  explicit Conntrack(int netns);

  std::optional<Entry> find(const Flow& flow);

  // The TCP connections that are sent to another address than they asked for, each with what it becomes. It
  // walks the kernel's whole table, unless the namespace has no entry in it.
  std::map<Flow, Flow> redirections();

  // How long it remembers a silent connection, if it tracks any.
  std::optional<std::chrono::seconds> idle_timeout();

 private:
  // Kept open, because looking a name up in /proc/sys/net takes longer with every namespace on the machine.
  struct Setting {
    const char* path;
    base::Descriptor file;
  };

  std::optional<int64_t> read(Setting& setting) const;

  int netns_;
  Netlink netlink_;
  Setting entries_{"/proc/sys/net/netfilter/nf_conntrack_count", {}};
  Setting timeout_{"/proc/sys/net/netfilter/nf_conntrack_tcp_timeout_established", {}};
};

}  // namespace nearwire::sockets
