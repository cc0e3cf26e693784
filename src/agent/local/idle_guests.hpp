// A VM's processes that have met an agent and have no session. A guest calls again only at its next socket
// call, which may never come. Nothing of theirs is kept open or mapped.
#pragma once

#include <functional>
#include <map>

#include "agent/processes/process.hpp"

namespace nearwire::agent {

class IdleGuests {
 public:
  // A guest has its bell until it ends or executes another program, so the bell tells it from a successor.
  struct Bell {
    int descriptor = -1;
    uint64_t inode = 0;  // 0 if there is no socket at that descriptor
  };

  static Bell bell_of(const Process& process, int descriptor) {
    return {descriptor, process.socket_at(descriptor).value_or(Process::Socket{}).inode};
  }

  void add(pid_t pid, const Bell& bell) {
    if (bell.inode != 0 && bells_.size() < kMost) bells_[pid] = bell;
  }
  void remove(pid_t pid) { bells_.erase(pid); }
  void forget_ended() {
    std::erase_if(bells_, [](const auto& entry) { return !has(Process(entry.first), entry.second); });
  }

  // Visits those that still run, until `visit` returns false.
  void each(const std::function<bool(const Process&)>& visit) const {
    for (const auto& [pid, bell] : bells_) {
      if (const Process process(pid); has(process, bell) && !visit(process)) return;
    }
  }

 private:
  static constexpr size_t kMost = 2048;

  static bool has(const Process& process, const Bell& bell) {
    return bell_of(process, bell.descriptor).inode == bell.inode;
  }

  std::map<pid_t, Bell> bells_;
};

}  // namespace nearwire::agent
