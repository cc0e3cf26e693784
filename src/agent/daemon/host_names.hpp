// Addresses in settings, which may be given by name.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sockets/flow.hpp"

namespace nearwire::agent {

// Every address that `HOST:PORT` stands for now. It may wait for a name server, and throws if there is none.
std::vector<sockets::Endpoint> resolve(const std::string& host_and_port, int family = AF_UNSPEC);

// The one address for the setting `fleet.listen`.
std::string address_to_listen_at(const std::string& listen);

// Whether `HOST:PORT` has an address for its host.
bool is_numeric(const std::string& host_and_port);

// Throws unless the host has that address now. An agent that starts does not ask, since it may come before
// the network.
void require_own_address(const std::string& listen);

}  // namespace nearwire::agent
