// Tells the fleet of the peers that the settings give by name. A name may stand for many hosts, or for none
// yet, and for others later, as a headless Kubernetes service does. So it is looked up again and again.
#pragma once

#include <asio/steady_timer.hpp>
#include <optional>
#include <set>

#include "agent/common/errands.hpp"
#include "agent/daemon/settings.hpp"
#include "agent/fleet/monitor.hpp"

namespace nearwire::agent {

class PeerFinder {
 public:
  PeerFinder(asio::io_context& loop, const Settings& settings, fleet::CrashMonitor& monitor);

 private:
  struct Findings {
    std::set<sockets::Endpoint> peers;
    std::vector<std::string> errors;

    bool operator==(const Findings&) const = default;
  };

  void look_up();
  void take(const Findings& findings);

  fleet::CrashMonitor& monitor_;
  std::string listen_;
  std::vector<std::string> names_;
  Findings last_;
  Errands errands_;  // a name server can be slow
  asio::steady_timer timer_;
};

}  // namespace nearwire::agent
