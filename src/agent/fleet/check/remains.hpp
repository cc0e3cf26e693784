// Which of a namespace's sockets are a dead VM's, where others may be there too.
#pragma once

#include "agent/fleet/check/sweep.hpp"

namespace nearwire::fleet {

// For a death that nobody saw. The namespace may hold the VM's next run, whose processes all started after
// `seen_alive`.
Sparing spare_next_run(Time seen_alive);

// For a container that loses these addresses, and may have other networks.
Sparing spare_other_addresses(const std::vector<AddressKey>& lost);

}  // namespace nearwire::fleet
