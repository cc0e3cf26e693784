#pragma once

#include "guest/guest.hpp"

namespace nearwire::front {

// Passes an execve or execveat to the guest, by way of the loader if the program needs that.
long execute(const guest::Call& call);

}  // namespace nearwire::front
