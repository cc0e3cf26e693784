// Keeps a network namespace from resetting connections whose sockets CRIU has yet to restore there. It drops
// the kernel's answers to segments for which there is no socket, so their senders try again. A socket's own
// reset, and the refusal of a new connection, carry an acknowledgement and get out.
#pragma once

#include <chrono>
#include <span>

#include "sockets/flow.hpp"
#include "sockets/netlink.hpp"

namespace nearwire::sockets {

// One nftables table in the constructing thread's namespace. It outlasts the object and the process.
// Destruction may wait some milliseconds for the kernel.
class Fence {
 public:
  explicit Fence(std::string table);

  void raise(std::span<const Address> addresses, std::chrono::system_clock::time_point lapse);
  void lift();

 private:
  Netlink netlink_;
  std::string table_;
};

// Drops the resets that reach the constructing thread's namespace from outside, for as long as the object and
// its process last. Destruction may wait some milliseconds for the kernel.
class DumpFence {
 public:
  DumpFence();

 private:
  Netlink netlink_;
};

}  // namespace nearwire::sockets
