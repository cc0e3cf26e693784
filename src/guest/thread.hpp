#pragma once

#include <cstdint>

namespace nearwire::guest {

// What the guest keeps for each thread. Front ends only provide the space.
struct Thread {
  uint64_t reserved[32];
};

}  // namespace nearwire::guest
