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

// A reader is busy with its ring while later bytes may wait in the kernel.
struct Backlog {
  int64_t since;        // when that was first seen or the window was last looked at, or 0 if it is not so
  uint64_t ring_bytes;  // all that had been read from rings then
  uint32_t tcp_bytes;   // the same for TCP. Another count means another backlog
};

struct Flow {
  // The tick at which an epoll set that would hear of the socket's errors last asked the kernel, or null.
  Atomic<const uint64_t*> set_asked_at;

  // Under the receiving turn.
  Peak received;
  uint64_t receive_room;  // what the kernel's buffer has been grown to take
  Backlog backlog;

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
