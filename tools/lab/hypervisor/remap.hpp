// Swapping the files behind a stopped process's mappings and descriptors.
#pragma once

#include <functional>
#include <string_view>

#include "lab/hypervisor/tracer.hpp"
#include "lab/process.hpp"

namespace nearwire::lab {

using Replacement = std::function<int(const Mapping&)>;

// Maps the memfd that `replacement` gives for each mapping in its place, and keeps it from forked children.
// The process needs no right to open anything, and room for one more thread or two more descriptors.
void replace_mappings(Borrowed& thread, const std::vector<Mapping>& mappings, const Replacement& replacement);

// Puts an empty memfd of this name at `descriptor`, and returns it.
base::Descriptor replace_descriptor(Borrowed& thread, int descriptor, std::string_view name);

}  // namespace nearwire::lab
