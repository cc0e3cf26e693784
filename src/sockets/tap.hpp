#pragma once

#include <functional>

#include "base/descriptor.hpp"
#include "sockets/flow.hpp"

namespace nearwire::sockets {

// Shows who sends the IP packets that arrive in the network namespace that the constructing thread is in,
// whether or not a socket takes them. It copies no payload, and leaves loopback out. It keeps a few hundred
// packets between two readings, so a busy link is sampled.
//
// Only its destruction blocks: that waits for a grace period of the kernel's, of some milliseconds.
class Tap {
 public:
  static constexpr unsigned kEveryInterface = 0;

  explicit Tap(unsigned interface);

  void receive(const std::function<void(const Address& from, const Address& to)>& visit) const;

 private:
  base::Descriptor socket_;
};

}  // namespace nearwire::sockets
