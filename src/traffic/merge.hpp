#pragma once

#include "traffic/view.hpp"

namespace nearwire::traffic {

// Names each peer, and adds up what the two ends of each flow have sent. Where VMs of two hosts share a name,
// the later one becomes NAME@HOST.
View merge(const std::vector<Sample>& samples);

}  // namespace nearwire::traffic
