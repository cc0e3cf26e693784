#pragma once

#include <set>
#include <vector>

#include "sockets/traffic.hpp"

namespace nearwire::sockets {

// Whichever end closes a connection first keeps it in TIME_WAIT for a minute, however short it was.
struct Closings {
  std::set<uint16_t> listeners;
  std::pair<uint16_t, uint16_t> ephemeral_ports{};  // the first and last that `connect` picks from
  // Some of those connections, each as this end knows it and as others do.
  std::vector<std::pair<Flow, Translation>> flows;
  double each_stands_for = 1;

  // Whether the local end has accepted the connection. The kernel does not say. Once the listener has closed,
  // only the client's ephemeral port shows it.
  [[nodiscard]] bool has_accepted(const Flow& flow) const;
};

// It may wait for a lock that a VM holds.
Closings read_closings(int netns);

}  // namespace nearwire::sockets
