#pragma once

#include <functional>
#include <set>

#include "fleet/record.hpp"

namespace nearwire::fleet {

struct Swept {
  size_t reset = 0;
  size_t challenged = 0;
  std::set<Address> unsettled;  // peers to look at again: a challenge may get lost, or a case was too close
  std::set<Address> pending;    // peers with no ruling yet
};

// Applies rulings to the TCP sockets in a network namespace: those connected to `peers`, or all if it is
// empty.
Swept sweep(int netns, const std::vector<Address>& peers,
            const std::function<Ruling(const Address&)>& ruling_for);

}  // namespace nearwire::fleet
