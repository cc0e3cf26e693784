// A guest takes no descriptor if its limit on open files is low (guest/sys/descriptors.cpp). It then has no
// session in which to give that reason, so only /proc shows it.
#pragma once

#include <chrono>
#include <mutex>
#include <unordered_set>

#include "agent/processes/process.hpp"

namespace nearwire::agent {

bool has_low_limit(pid_t pid);
// The process can hold this up.
bool has_guest_without_mailbox(const Process& process);

// For any thread.
class LimitedGuests {
 public:
  // Their descriptors' links, such as "socket:[17]". Only that namespace's processes can hold this up. One
  // search of the machine serves all namespaces, until it is older than `oldest`.
  std::unordered_set<std::string> files_in(ino_t netns, std::chrono::steady_clock::duration oldest);

 private:
  std::vector<Located> limited_processes(std::chrono::steady_clock::duration oldest);

  std::mutex mutex_;
  std::optional<std::chrono::steady_clock::time_point> searched_at_;
  std::vector<Located> limited_;
};

}  // namespace nearwire::agent
