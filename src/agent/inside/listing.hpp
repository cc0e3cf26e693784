#pragma once

#include "agent/local/site.hpp"
#include "agent/serial/messages.hpp"

namespace nearwire::agent::inside {

// Answers a serial::List, for `nearwire ss` on the host.
void list_connections(const Site& site, Ticket ticket, std::function<void(const serial::ToHost&)> tell_host);

}  // namespace nearwire::agent::inside
