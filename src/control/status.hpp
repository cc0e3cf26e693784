// Figures from several agents, as one.
#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>
#include <vector>

namespace nearwire::control {

// An agent reads the kernel's counts of TCP traffic every few seconds, and at once if it is asked to.
enum class Freshness { kRecent, kNow };

// What `nearwire status --json` prints: {"totals": {...}, "tcp_reasons": {CODE: BYTES}, "vms": {NAME:
// {totals}}, "hosts": [each status]}. docs/operations.md explains the totals. A VM's are summed over every
// host that it has been on. A host whose agent does not answer is {"host", "error"}; if none answers, this
// throws.
nlohmann::json combined_status(const std::vector<std::filesystem::path>& state_folders,
                               Freshness freshness = Freshness::kRecent);

// Adds one host's totals for each of its VMs to {NAME: {totals}}.
void add_vm_totals(nlohmann::json& by_vm, const nlohmann::json& host);

// Whether one host's status has a VM with that name or alias.
bool has_vm(const nlohmann::json& host, const std::string& name);

// All the bytes that some totals have seen on TCP, whichever program sent them.
uint64_t all_tcp_bytes(const nlohmann::json& totals);

// What `nearwire ss --json` prints: the connections of the VMs in `status`, which came from the same folders,
// or of those in `only_vms`. Throws if one of those is on no host.
nlohmann::json combined_connections(const std::vector<std::filesystem::path>& state_folders,
                                    const nlohmann::json& status,
                                    const std::vector<std::string>& only_vms = {});
// The same, one at a time. On a dense host, keeping them all costs more than getting them.
void visit_connections(const std::vector<std::filesystem::path>& state_folders, const nlohmann::json& status,
                       const std::vector<std::string>& only_vms,
                       const std::function<void(nlohmann::json&)>& visit);

}  // namespace nearwire::control
