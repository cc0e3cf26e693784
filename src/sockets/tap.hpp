#pragma once

#include <functional>
#include <span>

#include "base/descriptor.hpp"
#include "sockets/flow.hpp"

namespace nearwire::sockets {

// Shows the headers of the IP packets that pass the interfaces of the network namespace that the constructing
// thread is in, whether or not a socket takes them. It keeps a few hundred packets between two readings, so a
// busy link is sampled.
//
// Only its destruction blocks: that waits for a grace period of the kernel's, of some milliseconds.
class Tap {
 public:
  static constexpr unsigned kEveryInterface = 0;

  enum class Direction {
    kArriving,  // except by loopback
    kLeaving,
  };

  struct Packet {
    Address from;
    Address to;
    uint8_t protocol;
    std::span<const uint8_t> rest;  // the first bytes after the IP header
  };

  Tap(unsigned interface, Direction direction);

  void receive(const std::function<void(const Packet&)>& visit) const;

 private:
  base::Descriptor socket_;
};

}  // namespace nearwire::sockets
