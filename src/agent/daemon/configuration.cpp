#include "agent/daemon/configuration.hpp"

#include "agent/daemon/host_names.hpp"
#include "agent/fleet/identity.hpp"
#include "base/error.hpp"
#include "control/places.hpp"

namespace nearwire::agent {
namespace {

std::string look_up(const std::string& listen, const KnownAddresses& known,
                    std::string (*find)(const std::string&)) try {
  return find(listen);
} catch (const std::runtime_error&) {
  if (!known.contains(listen)) throw;
  return known.at(listen);
}

}  // namespace

std::string Configuration::addresses() const {
  KnownAddresses known{{settings.fleet_listen, fleet_address}, {settings.metrics_listen, metrics_address}};
  known.erase("");
  return known.empty() ? "" : nlohmann::json(known).dump();
}

fleet::FleetSettings Configuration::fleet() const {
  fleet::FleetSettings fleet{fleet_address,
                             settings.fleet_peers,
                             {fleet_key.begin(), fleet_key.end()},
                             settings.fleet_partition_ms,
                             control::machines_tenant(),
                             {fleet_second_key.begin(), fleet_second_key.end()},
                             settings.fleet_directory_hosts};
  std::erase_if(fleet.peers, std::not_fn(is_numeric));
  return fleet;
}

Configuration configure(const Settings& settings, const KnownAddresses& known) {
  if (settings.fleet_listen.empty() && !settings.fleet_peers.empty())
    base::fail("fleet.peers is set, so fleet.listen must be too");
  Configuration made{settings, look_up(settings.fleet_listen, known, address_to_listen_at), {}, {}};
  if (!settings.fleet_listen.empty()) {
    const std::string key = fleet::read_key(settings.fleet_key_file);
    made.fleet_key.assign(key.begin(), key.end());
  }
  if (!settings.fleet_listen.empty() && !settings.fleet_second_key_file.empty()) {
    const std::string key = fleet::read_key(settings.fleet_second_key_file, "fleet.second_key_file");
    made.fleet_second_key.assign(key.begin(), key.end());
  }
  if (!settings.metrics_listen.empty()) {
    made.metrics_address = look_up(settings.metrics_listen, known,
                                   [](const std::string& name) { return resolve(name).front().text(); });
  }
  const fleet::FleetIdentity checked(made.fleet());
  return made;
}

}  // namespace nearwire::agent
