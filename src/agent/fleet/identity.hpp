#pragma once

#include "agent/fleet/message.hpp"
#include "agent/fleet/watch.hpp"

namespace nearwire::fleet {

// Who this host is in the fleet.
struct Identity {
  // Throws an error that names the setting at fault.
  explicit Identity(const Settings& settings);

  bool alone;  // no other hosts
  Host self;
  Secret secret;
  std::vector<Endpoint> seeds;
};

}  // namespace nearwire::fleet
