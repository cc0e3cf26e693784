#pragma once

#include <cstdint>
#include <string_view>

#include "base/descriptor.hpp"

namespace nearwire::lab {

// Throws unless the agent has sealed this channel, so that no write to it can count any more.
void require_sealed(int channel, std::string_view name);

// An empty memfd, fit to be a copy.
base::Descriptor make_memfd(std::string_view name);

// Makes an empty memfd a copy of a sealed channel, with holes where no chunk is in use. The other side may
// run meanwhile. Returns how many bytes were copied.
uint64_t copy_channel(int channel, std::string_view name, int copy);

}  // namespace nearwire::lab
