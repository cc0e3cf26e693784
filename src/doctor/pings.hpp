#pragma once

#include <filesystem>
#include <set>

#include "sockets/flow.hpp"

namespace nearwire::doctor {

// Pings the other hosts from the address of the agent that has this state folder, and returns those that do
// not answer. While the agents talk, nothing else shows that a firewall drops pings. It returns none if the
// caller may not ping, or cannot enter the agent's network.
std::set<sockets::Address> hosts_deaf_to_pings(const std::filesystem::path& state_folder);

}  // namespace nearwire::doctor
