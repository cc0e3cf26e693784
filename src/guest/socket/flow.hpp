// What a socket remembers of the amounts that it moves. See room.hpp and upkeep.hpp.
#pragma once

#include <cstdint>

#include "guest/sys/lock.hpp"

namespace nearwire::guest {

// The most bytes that have been read from a ring between two upkeeps.
struct Peak {
  void note(uint64_t total) {
    if (total > counted + most) most = total - counted;
  }

  uint64_t counted;  // all that had been read at the last upkeep
  uint64_t most;
};

struct Flow {
  // The tick at which an epoll set that would hear of the socket's errors last asked the kernel, or null.
  Atomic<const uint64_t*> set_asked_at;

  // Under the receiving turn.
  Peak received;
  uint64_t receive_room;  // what the kernel's buffer has been grown to take

  // Under the sending turn.
  Peak sent;
  uint32_t send_buffer;   // its size at the last look, or UINT32_MAX if it is not to be widened
  uint32_t kept_out;      // the room that the ring lacked when it last spilled, for want of a pool
  uint32_t burst_end;     // where a ring's worth of bytes on TCP ends, from when the pool was found empty
  uint16_t burst_blocks;  // the pool's size then, or 0 if it has had room since
  Atomic<uint32_t> wanted_buffer;  // the size that the agent has yet to be seen to set, or 0
  int64_t widen_at;                // when the agent may next be asked to

  // Under both.
  int64_t keepalive_at;  // when the kernel's keepalive timer is next to be put back
};

}  // namespace nearwire::guest
