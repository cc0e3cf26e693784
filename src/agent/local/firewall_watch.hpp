// Notices when the firewall of the host or of a VM loses its table. A connection on rings sends nothing by
// which the firewall could pick it up again, so the broker then has it probed.
#pragma once

#include <asio/steady_timer.hpp>
#include <optional>

#include "agent/common/errands.hpp"
#include "agent/messages/messages.hpp"

namespace nearwire::agent {

// Use it on the loop.
class FirewallWatch {
 public:
  // Calls Conntrack::renew_marker, in a job.
  using Renew = std::function<bool(std::chrono::seconds life)>;

  FirewallWatch(asio::io_context& loop, Errands jobs, const to_broker::Line& broker)
      : jobs_(std::move(jobs)), broker_(broker), timer_(loop) {}

  // The firewall of that VM, or else the host's, tracks connections that may be on rings. It is watched for
  // longer than the broker goes without asking about it.
  void watch(std::optional<VmId> vm, Renew renew);

 private:
  using Clock = std::chrono::steady_clock;
  struct Watched {
    Renew renew;
    Clock::time_point until;
  };

  void look_soon();
  void look();

  const Errands jobs_;
  const to_broker::Line& broker_;
  asio::steady_timer timer_;
  std::map<std::optional<VmId>, Watched> watched_;
  bool is_looking_ = false;
};

}  // namespace nearwire::agent
