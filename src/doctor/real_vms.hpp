// VMs with kernels of their own, seen from inside and from their host.
#pragma once

#include "doctor/check.hpp"

namespace nearwire::doctor {

// This machine has the port to a host's agent, or was booted as a guest should be.
bool is_meant_as_guest();
std::vector<Check> checks_of_guest();

// None for a host that has no such VM.
std::vector<Check> checks_of_real_vms(const std::vector<std::filesystem::path>& state_folders);

}  // namespace nearwire::doctor
