#pragma once

#include "lab/lab.hpp"

namespace nearwire::lab {

// Returns when every VM is running and every agent answers. A failure leaves nothing behind.
Lab up(const Plan& plan, const std::string& name = current_name());

// Ends every process of the lab and removes all of it, in whatever state it is. Returns false if there was
// none.
bool down(const std::string& name = current_name());

}  // namespace nearwire::lab
