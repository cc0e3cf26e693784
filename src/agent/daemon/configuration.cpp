#include "agent/daemon/configuration.hpp"

#include "agent/daemon/host_names.hpp"
#include "agent/fleet/identity.hpp"
#include "base/error.hpp"
#include "control/places.hpp"

namespace nearwire::agent {

fleet::FleetSettings Configuration::fleet() const {
  fleet::FleetSettings fleet{fleet_address,
                             settings.fleet_peers,
                             {fleet_key.begin(), fleet_key.end()},
                             settings.fleet_partition_ms,
                             control::machines_tenant()};
  std::erase_if(fleet.peers, std::not_fn(is_numeric));
  return fleet;
}

Configuration configure(const Settings& settings) {
  if (settings.fleet_listen.empty() && !settings.fleet_peers.empty())
    base::fail("fleet.peers is set, so fleet.listen must be too");
  Configuration made{settings, address_to_listen_at(settings.fleet_listen), {}, {}};
  if (!settings.fleet_listen.empty()) {
    const std::string key = fleet::read_key(settings.fleet_key_file);
    made.fleet_key.assign(key.begin(), key.end());
  }
  if (!settings.metrics_listen.empty())
    made.metrics_address = resolve(settings.metrics_listen).front().text();
  const fleet::FleetIdentity checked(made.fleet());
  return made;
}

}  // namespace nearwire::agent
