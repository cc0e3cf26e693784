#pragma once

#include <functional>
#include <string_view>

#include "base/descriptor.hpp"
#include "sockets/flow.hpp"

namespace nearwire::sockets {

// Sends ICMP echoes from the network namespace that the constructing thread is in, and reads the replies.
// Nothing here blocks, and an echo that cannot be sent is simply lost.
class EchoSocket {
 public:
  explicit EchoSocket(int family);

  [[nodiscard]] int descriptor() const { return socket_.get(); }

  void send(const Address& to, std::string_view payload) const;
  // The same, to a neighbour on the link with that index, whatever the routes say.
  void send_on_link(int link, const Address& to, std::string_view payload) const;
  // Shows the replies that are waiting, to anybody's echoes. It stops at some thousands, in case of a flood.
  void receive(const std::function<void(const Address& from, std::string_view payload)>& visit) const;

 private:
  void transmit(const Address& to, std::string_view payload, int flags) const;

  int family_;
  base::Descriptor socket_;
};

}  // namespace nearwire::sockets
