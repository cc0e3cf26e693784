#pragma once

#include "lab/lab.hpp"

namespace nearwire::lab {

// Throws if processes on two hosts, agents included, have the same memfd mapped. Returns how many memfds it
// looked at. It stops nothing, and leaves out the memory of VMs that migrate while it looks.
size_t verify(const Lab& lab);

}  // namespace nearwire::lab
