#pragma once

#include "agent/fleet/monitor.hpp"
#include "agent/qemu/guest_clock.hpp"
#include "agent/serial/messages.hpp"

namespace nearwire::agent::qemu {

// Joins the fleet to the Sweeper inside one VM (inside/inner_check.hpp). The VM may ask about its own
// tenant's addresses, and reply to what it was asked.
class CheckLink {
 public:
  CheckLink(fleet::CrashMonitor& fleet, std::string name, const std::string& tenant);

  serial::Ruled answer(const serial::Consult& question);
  void pass_on(serial::Relay message);
  // Returns the news as the VM is to get it.
  fleet::RemoteNews prepare(fleet::RemoteNews news);

  GuestClock clock;

 private:
  fleet::CrashMonitor& fleet_;
  std::string name_;
  uint64_t tenant_;
  std::map<sockets::Flow, fleet::SocketQuery> unanswered_;
};

}  // namespace nearwire::agent::qemu
