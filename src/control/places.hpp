// Where agents keep their state folders.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

namespace nearwire::control {

inline constexpr char kMachineStateFolder[] = "/run/nearwire/agent";
// Each agent has its live state in a folder here, to which its state folder links.
inline constexpr char kStoresFolder[] = "/run/nearwire/live";
// In a state folder: the agent's exported records.
inline constexpr char kDocumentName[] = "state.json";
// In a state folder: the link to the live state. In that: the last trial's result.
inline constexpr char kLiveLink[] = "live";
inline constexpr char kTrialName[] = "trial.json";
// A trial's turn on TCP ends if the agent hears nothing of it for this long.
inline constexpr std::chrono::milliseconds kTrialLease{5000};

const std::string& boot_id();

// The tenant of this machine's containers and services, unless they name one.
std::string machines_tenant(std::string boot = boot_id());
// For a VM whose tenant is in doubt, and which so shares with nobody. `id` tells it from all others.
std::string tenant_of_its_own(const std::string& id);

bool has_listener(const std::filesystem::path& socket_file);

// A caller other than root sees only whether there is a socket. Its next step reports the lack of permission.
bool has_running_agent(const std::filesystem::path& state_folder);

// The state folders of the lab's hosts that have an agent, in order, if the lab $NEARWIRE_LAB is up.
// Otherwise the machine's own state folder, which also comes before a lab that is not named and has no agent
// left.
std::vector<std::filesystem::path> state_folders();
// Whether NEARWIRE_LAB is set.
bool names_lab();

}  // namespace nearwire::control
