#pragma once

#include <functional>

#include "base/descriptor.hpp"
#include "sockets/flow.hpp"

namespace nearwire::sockets {

// Shows the segments with SYN that reach TCP in the network namespace that the constructing thread is in,
// with the addresses that its sockets see. It keeps about a thousand between two readings.
//
// Meanwhile the kernel copies the head of every segment that arrives there. Unlike a Tap, it closes at once.
class Handshakes {
 public:
  // `is_answer` if the local end has called.
  using Visit = std::function<void(const Flow& flow, bool is_answer)>;

  // It shows nothing of a family for which it gets no socket.
  Handshakes();

  // False if any has been lost so far, or may still be waiting.
  [[nodiscard]] bool receive(const Visit& visit) const;

 private:
  base::Descriptor ipv4_;
  base::Descriptor ipv6_;
};

}  // namespace nearwire::sockets
