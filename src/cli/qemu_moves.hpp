// Moves of a VM that runs under QEMU. Once QEMU has begun, the two agents see a move through by themselves,
// so these commands may be killed. They call it off at SIGINT or SIGTERM, and on any failure.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>

namespace nearwire::cli {

// One host's agent, as control::Client::call.
using Agent = std::function<nlohmann::json(const std::string& command, const nlohmann::json& arguments)>;

// It has the patience that QEMU needs. `via` is as for FarAgent, or empty for this machine.
Agent agent_at(const std::string& state_folder, const std::string& via = {});

// `monitor` is that of a QEMU that was started with `-incoming defer`. The QEMU that is left without the VM
// is told to end.
void migrate_vm(const std::string& name, const Agent& source, const Agent& target, const std::string& monitor,
                const std::string& uri);
void save_vm(const std::string& name, const Agent& agent, const std::filesystem::path& file,
             std::chrono::seconds within);
void restore_vm(const std::string& name, const Agent& agent, const std::string& monitor,
                const std::filesystem::path& file);

}  // namespace nearwire::cli
