#pragma once

#include <set>
#include <vector>

#include "sockets/flow.hpp"

namespace nearwire::sockets {

// Whichever end closes a connection first keeps it in TIME_WAIT for a minute, however short it was.
struct Closings {
  std::set<uint16_t> listeners;
  // Some of those connections, each as this end knows it and as its peer does.
  std::vector<std::pair<sockets::Flow, sockets::Flow>> flows;
  double each_stands_for = 1;
};

// It may wait for a lock that a VM holds.
Closings read_closings(int netns);

}  // namespace nearwire::sockets
