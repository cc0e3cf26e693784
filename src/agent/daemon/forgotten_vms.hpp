#pragma once

#include "agent/broker/records.hpp"
#include "agent/common/errands.hpp"

namespace nearwire::agent {

// For an agent that starts afresh. Sends its predecessor's VMs to TCP, since no command could end their rings
// later. It leaves other agents' channels alone, and waits for a few seconds at most.
void seal_forgotten_vms(const Records& forgotten, const Errands& closings);

}  // namespace nearwire::agent
