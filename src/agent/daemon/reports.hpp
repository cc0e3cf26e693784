// What the agent tells operators. It reads mailboxes and channels, and costs the guests nothing.
#pragma once

#include <nlohmann/json.hpp>

#include "agent/vms/registry.hpp"

namespace nearwire::agent {

// {"totals", "vm_totals", "vms", "channels", "offers", "processes"}, as of now.
nlohmann::json report_figures(const Registry& registry, Guests& guests, const RunningTotals& totals);

// Each TCP connection in the VM, with its path, its bytes on each path, and the reason if it is on TCP.
nlohmann::json report_connections(const Vm& vm, const Guests& guests,
                                  const std::vector<TcpTable::Socket>& sockets);

}  // namespace nearwire::agent
