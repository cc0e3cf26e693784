// Figures from several agents, as one.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <vector>

namespace nearwire::control {

// What `nearwire status --json` prints: {"totals": {...}, "vms": {NAME: {totals}}, "hosts": [each status]}.
// Totals are shm_bytes, tcp_bytes and paired_connections (all since the agents started), and shm_connections
// and shm_memory_bytes (now). A VM's are summed over every host that it has been on. A host whose agent does
// not answer is {"host", "error"}; if none answers, this throws.
nlohmann::json combined_status(const std::vector<std::filesystem::path>& state_folders);

// What `nearwire ss --json` prints: the connections of the VMs in `status`, which came from the same folders,
// or of those in `only_vms`. Throws if one of those is on no host.
nlohmann::json combined_connections(const std::vector<std::filesystem::path>& state_folders,
                                    const nlohmann::json& status,
                                    const std::vector<std::string>& only_vms = {});

}  // namespace nearwire::control
