// Larkspur on a rig.
#pragma once

#include "bench/workload.hpp"
#include "larkspur/plan.hpp"

namespace nearwire::bench {

larkspur::Topology topology_of(const Rig& rig);

// The VMs that are no gateways.
std::vector<lab::Vm> service_vms(const Rig& rig);

// In every VM. Returns when every connection is made.
Workload start_larkspur(const Rig& rig, const larkspur::Shape& shape);

// In one of the services' VMs that has been stopped or has crashed. Returns when its own connections are
// made.
std::unique_ptr<Process> revive_service(const Rig& rig, const larkspur::Shape& shape, lab::Vm vm);

}  // namespace nearwire::bench
