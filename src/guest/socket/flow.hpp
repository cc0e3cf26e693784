// What a socket remembers of the amounts that it moves. See room.hpp.
#pragma once

#include <cstdint>

namespace nearwire::guest {

// Under the sending turn.
struct Flow {
  uint32_t burst_end;     // where a ring's worth of bytes on TCP ends, from when the pool was found empty
  uint16_t burst_blocks;  // the pool's size then, or 0 if it has had room since
};

}  // namespace nearwire::guest
