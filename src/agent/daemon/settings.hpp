// The agent's configuration: defaults, then a TOML file, then KEY=VALUE overrides.
#pragma once

#include <cstdint>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "agent/fleet/record.hpp"

namespace nearwire::agent {

inline constexpr char kDefaultConfigFile[] = "/etc/nearwire/agent.toml";

// agent.toml explains each field.
struct Settings {
  static constexpr int64_t kAutomatic = -1;

  std::string name;  // of the host
  int64_t budget = kAutomatic;
  std::string cgroup;
  uint32_t probe_seconds = 30;
  bool homes = true;
  bool wide_families = false;
  uint32_t restart_seconds = 60;
  std::vector<std::string> tcp_vms;
  std::vector<uint16_t> tcp_ports;
  bool tcp_first_exchange = false;
  bool discovery_enabled = false;
  std::string discovery_folder = "/run/netns";
  std::string discovery_tenant;
  bool containers_by_default = true;
  std::string metrics_listen;
  std::string log_level = "info";
  std::string fleet_listen;
  std::vector<std::string> fleet_peers;
  std::string fleet_key_file = "/etc/nearwire/fleet.key";
  std::string fleet_second_key_file;
  std::string fleet_partition_ms = "1400";  // or "patient" or "never"
  uint32_t fleet_directory_hosts = fleet::kDirectoryHosts;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Settings, name, budget, cgroup, probe_seconds, homes,
                                                wide_families, restart_seconds, tcp_vms, tcp_ports,
                                                tcp_first_exchange, discovery_enabled, discovery_folder,
                                                discovery_tenant, containers_by_default, metrics_listen,
                                                log_level, fleet_listen, fleet_peers, fleet_key_file,
                                                fleet_second_key_file, fleet_partition_ms,
                                                fleet_directory_hosts)

// In the state folder, for `settings_on_disk`.
inline constexpr char kInvocationFileName[] = "invocation.json";

// What `nearwire agent` was told.
struct Invocation {
  std::string state_folder;
  std::string config_file;  // empty: kDefaultConfigFile, if it exists
  std::vector<std::string> overrides;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Invocation, state_folder, config_file, overrides)

// Throws an error that names the line, the key and what was expected.
Settings load_settings(const Invocation& invocation);

// What the agent of that state folder was told, and what it would read now.
Invocation invocation_on_disk(const std::filesystem::path& state_folder);
Settings settings_on_disk(const std::filesystem::path& state_folder);

// A reboot takes the invocation away, and containers may start before the agent. So a file outside /run says
// that the last agent's arguments had turned `containers.by_default` off.
void save_opt_out(const Invocation& invocation, const Settings& settings);
// False once an agent has published its invocation.
bool has_saved_opt_out(const std::filesystem::path& state_folder);

// Reads sizes such as 4096, 512Mi or "1.5 GiB". Throws on anything else.
uint64_t parse_size(const std::string& text);

// Reads a port, or a range such as 8000-8099. Throws on anything else.
std::vector<uint16_t> parse_ports(const std::string& text);

}  // namespace nearwire::agent
