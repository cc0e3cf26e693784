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

}  // namespace nearwire::agent
