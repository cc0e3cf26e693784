// What the agent tells operators. It reads mailboxes and channels, and costs the guests nothing.
#pragma once

#include <nlohmann/json.hpp>

#include "agent/daemon/explainer.hpp"

namespace nearwire::agent {

// {"totals", "vm_totals", "tcp_reasons", "vm_tcp_reasons", "vms", "channels", "offers", "bpf_refusal",
// "processes"}.
nlohmann::json report_figures(const Registry& registry, Guests& guests, const RunningTotals& totals);

// Each of the VM's connections, with its path, its bytes on each path, and the reason if it is on TCP.
nlohmann::json report_connections(const Vm& vm, const sockets::Traffic& traffic, Explainer& explainer);

}  // namespace nearwire::agent
