// Makes a departed VM's processes let go of their sessions and channels, even if they sleep
// (protocol/wire/rousing.hpp).
#pragma once

#include <sys/types.h>

#include <chrono>
#include <set>
#include <vector>

namespace nearwire::agent {

enum class Rousing {
  kUnnoticed,   // only threads whose calls will show no sign of it
  kAnySleeper,  // before a dump, which interrupts every call anyway
};

// Returns those that are still tied: they are stopped, frozen or traced, or did not answer within `patience`.
// The caller may be killed at any moment, with no harm to them.
std::vector<pid_t> detach_processes(const std::set<pid_t>& processes, Rousing whom,
                                    std::chrono::milliseconds patience);

// For a forked child that may not signal its parent. `asker` has the socket at `descriptor`. It does nothing
// unless the connection has failed, and the relative whose mark is on the socket has a guest.
void rouse_relative(pid_t asker, int descriptor);

}  // namespace nearwire::agent
