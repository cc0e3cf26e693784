// Gets a departed VM ready for CRIU. The calls may stall.
#pragma once

#include <atomic>

#include "agent/common/netns.hpp"
#include "control/checkpoint.hpp"

namespace nearwire::agent {

// Has its processes let go of their channels, and flags their unread resets. Returns those that have not let
// go. `holder` becomes one that has a TCP socket.
std::vector<int> detach(const Netns& netns, std::chrono::milliseconds patience, std::atomic<pid_t>& holder);
// The same, and reads all that the kernel has for a Checkpoint. Unless `root` is 0, only that process and
// its descendants are to be dumped.
control::Checkpoint pack(const Netns& netns, pid_t root, std::chrono::milliseconds patience,
                         std::atomic<pid_t>& holder);
// For the resets that have come since.
void flag_late_resets(const Netns& netns);

}  // namespace nearwire::agent
