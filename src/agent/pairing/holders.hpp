// Finds out who else could read or write a socket that a process has offered.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

#include "protocol/wire/mailbox.hpp"

namespace nearwire::agent {

struct HolderQuery {
  pid_t pid;
  int descriptor;
  uint32_t descriptor_count;  // how many the process says it has for that socket
};

// For each query: kNone, or kShared if another holder exists or cannot be
// ruled out. Other holders are sought among the processes in the network namespace `netns`, their descendants
// wherever they are, and the offering processes' ancestors. The time taken grows with all their descriptors.
std::vector<wire::Reason> inspect_holders(ino_t netns, const std::vector<HolderQuery>& queries);

}  // namespace nearwire::agent
