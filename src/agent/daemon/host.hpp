#pragma once

#include <optional>
#include <utility>

#include "agent/daemon/tether.hpp"
#include "agent/vms/discovery.hpp"
#include "agent/vms/registry.hpp"

namespace nearwire::agent {

// The worker's parts put together, and the commands of src/control that act on them.
class Host {
 public:
  // Recovers from whatever an earlier worker left. `saved` gets the records' text after each change.
  Host(asio::io_context& loop, Briefing briefing, int totals_file,
       std::function<void(const std::string&)> saved, Rota::Delayed delayed);

  // One line of the control protocol. A change is made even if its answer is not `awaited`; a report is not.
  std::string answer(const std::string& line, bool awaited);
  nlohmann::json status();
  // Those since the last call, but for reports and new VMs.
  uint64_t take_command_count() { return std::exchange(commands_, 0); }

  void save();
  void count_bytes() { guests_.count(); }
  void stop();

 private:
  nlohmann::json obey(const nlohmann::json& request);
  void on_crash(const std::string& name, uint64_t incarnation);
  void switch_to_tcp(const nlohmann::json& request);
  void apply_adjustments();

  Briefing briefing_;
  std::function<void(const std::string&)> saved_;
  Quotas quotas_;
  RunningTotals totals_;
  Guests guests_;
  fleet::Watch watch_;
  Registry registry_;
  Adjustments adjustments_;
  std::optional<Discovery> discovery_;
  uint64_t commands_ = 0;
};

}  // namespace nearwire::agent
