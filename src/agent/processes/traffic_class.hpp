// pidfd_getfd gives a socket the net_cls class of the taker, and firewalls can go by that class. Writing a
// cgroup's class has the kernel give it to all sockets of its processes, so that puts it back.
#pragma once

#include <sys/types.h>

#include <filesystem>

namespace nearwire::agent {

class TrafficClass {
 public:
  explicit TrafficClass(pid_t process);

  // After a loan. It does nothing unless the process has another class than the agent.
  void put_back() const;

 private:
  std::filesystem::path file_;  // empty if they have the same
};

}  // namespace nearwire::agent
