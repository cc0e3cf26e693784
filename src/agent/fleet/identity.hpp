#pragma once

#include <filesystem>
#include <set>

#include "agent/fleet/message.hpp"

namespace nearwire::fleet {

struct FleetSettings {
  std::string listen;              // ADDRESS:PORT at which other hosts reach this one. Empty: no other hosts
  std::vector<std::string> peers;  // some other hosts' `listen`; the rest are learnt from them
  std::string key;                 // the fleet's shared secret, at least 32 bytes
  std::string partition_ms = "1400";  // how long a host may be silent, or "patient" or "never"
  std::string own_tenant{};  // the one that this host's containers have by default: see strangers.hpp
  std::string second_key{};  // is accepted too, if there is one
  size_t directory_hosts = kDirectoryHosts;
};

// Throws unless the file is private and long enough.
std::string read_key(const std::filesystem::path& file, const char* setting = "fleet.key_file");

// For a valid FleetSettings::partition_ms.
Patience patience_of(const std::string& partition_ms);

// Of the calling thread's links, but for the loopback's own. Before Linux 6.9 it may wait for a lock.
std::set<Address> own_addresses();

// Who this host is in the fleet.
struct FleetIdentity {
  // Throws an error that names the setting at fault.
  explicit FleetIdentity(const FleetSettings& settings);

  bool alone;  // no other hosts
  HostBoot self;
  Secret secret;
  std::vector<Endpoint> seeds;
  Patience patience;
};

}  // namespace nearwire::fleet
