// What this host's libvirt lacks for Nearwire. Each check returns what it found, or throws what is wrong.
#pragma once

#include <set>

#include "libvirt/programs.hpp"

namespace nearwire::libvirt {

// Those that are prepared, in their definitions or as they run. None if libvirt does not run here.
Words prepared_domains();

std::string check_hook();
std::string check_confinement();
// `known` are the VMs that the agent has.
std::string check_domains(const Words& prepared, const std::set<std::string>& known);

}  // namespace nearwire::libvirt
