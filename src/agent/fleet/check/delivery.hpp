// Finds out whether the kernel of a VM that has ended can still deliver what its closed sockets hold.
//
// To a reader whose own VM is cut off, that kernel is as silent as one that has crashed. Its host can tell
// them apart: a crashed VM is off the network, and one that has only exited answers the host's pings.
//
// That word stands until the host takes it back or falls silent. An agent's successor cannot look, and keeps
// it.
#pragma once

#include <map>
#include <vector>

#include "agent/fleet/record.hpp"
#include "sockets/echo.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::fleet {

// Use it in the host's network namespace.
class Delivery {
 public:
  // `netns` is the VM's, and must outlive it.
  Delivery(int netns, const std::vector<AddressKey>& keys, Time now);

  // Reads the answers to the last pings and sends the next. True if the VM has answered any.
  bool ping(Time now);
  // It has not answered for as long as a crash may go unreported, or no kernel would go on trying.
  [[nodiscard]] bool is_over(const std::string& vm, Time now) const;

 private:
  bool was_answered();
  // It has not crashed, so no error is due, and it still has a link.
  [[nodiscard]] bool may_return(const std::string& vm) const;

  const int netns_;
  const Time began_;
  const std::string payload_;
  std::vector<Address> addresses_;
  std::map<int, sockets::EchoSocket> pingers_;  // by address family
  sockets::Counters counters_;                  // the VM's, before the last pings
  Time answered_ = kNever;
};

}  // namespace nearwire::fleet
