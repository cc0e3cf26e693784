// Other software's BPF socket maps, whose programs may add, drop or reroute the bytes of the sockets in them.
#pragma once

#include <string>
#include <vector>

#include "sockets/flow.hpp"

namespace nearwire::sockets {

// Nobody else may be reading the socket.
bool is_in_socket_map(int socket);

// Throws if a hook might put the socket in a map when it connects again, and `leave_socket_maps` could
// not undo that. The caller is in the socket's namespace.
void require_way_out_of_maps(int socket, const Flow& flow);

// Undoes the entries that the caller's `connect` has caused, while the socket's queues are still empty.
// Throws if it cannot, or if a map may have given the socket bytes meanwhile. Those are then lost.
void leave_socket_maps(int socket);
// For a socket whose connection is about to be reset. What the maps hold for it is dropped.
void try_to_leave_socket_maps(int socket);

// Looks through the machine's BPF maps, and remembers those of other kinds.
class SocketMapSearch {
 public:
  // True only if it is sure that no socket map has existed throughout the call.
  bool finds_none();

 private:
  std::vector<uint32_t> others_;  // their ids, in order
};

// The names of the machine's socket maps.
std::vector<std::string> socket_map_names();

}  // namespace nearwire::sockets
