// How many bytes this process has put on rings, read from its own mailbox.
#pragma once

#include <cstdint>

namespace nearwire::differential {

// Over all its sockets, closed ones included. 0 in a process that runs without Nearwire.
uint64_t ring_bytes_written();

// Whether each unsealed channel that the process maps could take a small write.
bool every_pool_has_room();

// Whether rings have carried any of this socket's bytes, either way. Python calls this too.
extern "C" bool has_used_rings(int socket);

}  // namespace nearwire::differential
