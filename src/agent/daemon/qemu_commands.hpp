// The commands of src/control, for VMs under QEMU. Each has a "name", and answers with the VM's description.
//
//   add       with "qemu", the monitor's path, and a VmSpec's fields
//   expect    with "qemu", the "departure" that `depart` has answered, and perhaps a "uri" or a "file"
//   depart
//   send      with a "uri" or a "file", and perhaps "seconds", for which its partners wait even if QEMU ends
//   arrive    calls off a departure
//   remove    perhaps with "crashed" or "ends_qemu"
//   machine   changes nothing
//
// `connections` answers as for any VM. Every request of `nearwire libvirt` has the field "libvirt".
#pragma once

#include "agent/broker/broker.hpp"
#include "agent/qemu/machines.hpp"

namespace nearwire::agent {

// False if the request is not about such a VM.
bool obey_for_qemu(qemu::Machines& machines, const Broker& broker, const nlohmann::json& request,
                   const std::function<void(const std::function<nlohmann::json()>&)>& respond);

}  // namespace nearwire::agent
