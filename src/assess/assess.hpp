// Estimates how much of a host's TCP traffic would use rings. It needs no agent, and changes nothing.
#pragma once

#include <chrono>
#include <nlohmann/json.hpp>

#include "assess/census.hpp"

namespace nearwire::assess {

// Watches the places, and returns what `nearwire assess --json` prints:
//   {"seconds", "vms", "pairs": [{"ends": [{"vm", "program"}, ...], "connections", SHARES}], "classes":
//   {CLASS: {SHARES}}, "cores", "kernel_cores", "services": as in traffic::MessagesByService}.
// SHARES are "bytes", "messages", "byte_share" and "message_share". A message is a TCP segment with data. The
// classes are "rings", "remote", "host" and "short". The pairs make up "rings", and the busiest comes first.
nlohmann::json assess(const std::vector<Place>& places, std::chrono::duration<double> length);

}  // namespace nearwire::assess
