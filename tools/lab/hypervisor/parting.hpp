#pragma once

#include "lab/cgroup.hpp"
#include "lab/migration.hpp"

namespace nearwire::lab {

// Parting ends a migrating VM's sharing of memory with its old host.
//
// Replaces every channel that a frozen VM has mapped or open by a copy, one for the whole VM, and leaves the
// VM frozen. None of its programs runs meanwhile. If a channel is not sealed, it throws before changing
// anything.
Parted part_memory(const Cgroup& vm);

}  // namespace nearwire::lab
