#pragma once

#include "agent/fleet/message.hpp"
#include "agent/fleet/monitor.hpp"

namespace nearwire::fleet {

// Throws unless the file is private and long enough.
std::string read_key(const std::filesystem::path& file);

// Who this host is in the fleet.
struct FleetIdentity {
  // Throws an error that names the setting at fault.
  explicit FleetIdentity(const FleetSettings& settings);

  bool alone;  // no other hosts
  HostBoot self;
  Secret secret;
  std::vector<Endpoint> seeds;
  Time patience;  // see Node
};

}  // namespace nearwire::fleet
