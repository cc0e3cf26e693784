#pragma once

#include <span>
#include <string>

#include "sockets/flow.hpp"
#include "sockets/netlink.hpp"

namespace nearwire::sockets {

// Drops some flows' packets both ways, in the constructing thread's network namespace, except an Injector's.
// It is an nftables table that belongs to a netlink socket, so the kernel removes it if this process dies.
class Guard {
 public:
  // The flows are of one family. A packet that has just passed the hook may still reach its socket, but no
  // answer to it gets out.
  explicit Guard(std::span<const Flow> flows);

  // Destruction does this too, but then waits some milliseconds for the kernel to free the table.
  void lift();

 private:
  Netlink netlink_;
  uint16_t family_;
  std::string table_;
};

}  // namespace nearwire::sockets
