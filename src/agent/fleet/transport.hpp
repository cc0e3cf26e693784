#pragma once

#include <functional>

#include "agent/fleet/message.hpp"
#include "base/descriptor.hpp"
#include "sockets/echo.hpp"

namespace nearwire::fleet {

Time steady_now();

// The fleet's two sockets: UDP for agents, and ICMP echo for their kernels. Nothing here blocks, and a packet
// that cannot be sent is simply lost.
class FleetSockets {
 public:
  FleetSockets(const Endpoint& self, const Secret& secret);

  // Readable when `receive` has something. Echo replies wake nobody: they wait for the next tick.
  [[nodiscard]] int descriptor() const { return udp_.get(); }

  void send(const Endpoint& to, std::string_view datagram) const;
  void echo(const Endpoint& host, Time now) const;

  // Each shows a bounded number of packets, so that a flood cannot hold up the ticks.
  void receive(const std::function<void(std::string_view datagram, const Endpoint& source)>& visit) const;
  void receive_echoes(const std::function<void(const Endpoint& host, Time asked)>& visit) const;

 private:
  Secret secret_;
  uint64_t nonce_ = 0;  // in every echo, so that no reply to an earlier agent counts
  base::Descriptor udp_;
  sockets::EchoSocket icmp_;
};

}  // namespace nearwire::fleet
