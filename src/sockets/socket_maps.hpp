// Other software's BPF socket maps, whose programs may add, drop or reroute the bytes of the sockets in them.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace nearwire::sockets {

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
