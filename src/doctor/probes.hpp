// Each tries something that the agent does, and returns what it found or throws. They need root.
#pragma once

#include <string>

namespace nearwire::doctor {

std::string probe_namespaces();
std::string probe_shared_memory();
std::string probe_process_access();
std::string probe_socket_reset();
std::string probe_bpf();

}  // namespace nearwire::doctor
