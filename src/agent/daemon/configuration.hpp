// Settings together with all that they name: the fleet's key, and the addresses of the names at which the
// agent listens. Each worker leaves its own to the next, which can thus start whatever has become of those.
#pragma once

#include "agent/daemon/settings.hpp"
#include "agent/fleet/identity.hpp"

namespace nearwire::agent {

// In the state folder. It lets a new supervisor start whatever has become of DNS.
inline constexpr char kAddressesFileName[] = "addresses.json";
using KnownAddresses = std::map<std::string, std::string>;

// It passes between releases, so fields are only ever added.
struct Configuration {
  Settings settings;
  std::string fleet_address;
  std::vector<uint8_t> fleet_key;
  std::string metrics_address;
  std::vector<uint8_t> fleet_second_key{};

  // Peers that are given by name are left to PeerFinder.
  [[nodiscard]] fleet::FleetSettings fleet() const;
  // Those at which it listens, by their settings, for kAddressesFileName. Empty if there are none.
  [[nodiscard]] std::string addresses() const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Configuration, settings, fleet_address, fleet_key,
                                                metrics_address, fleet_second_key)

// Throws an error that names the setting at fault. It may wait for a disk or for DNS. A name that cannot be
// looked up is taken from `known`.
Configuration configure(const Settings& settings, const KnownAddresses& known = {});

}  // namespace nearwire::agent
