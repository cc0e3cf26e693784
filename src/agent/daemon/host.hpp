#pragma once

#include <optional>
#include <utility>

#include "agent/daemon/configuration.hpp"
#include "agent/daemon/containers.hpp"
#include "agent/daemon/meter.hpp"
#include "agent/daemon/peer_finder.hpp"
#include "agent/daemon/server.hpp"
#include "agent/daemon/tether.hpp"
#include "agent/vms/discovery.hpp"
#include "agent/vms/registry.hpp"
#include "control/enrolments.hpp"

namespace nearwire::agent {

// The worker's parts put together, and the commands of src/control that act on them.
class Host {
 public:
  // Answers with what the function returns, or with the error that it throws.
  using Respond = std::function<void(const std::function<nlohmann::json()>&)>;

  struct Handlers {
    std::function<void(const std::string&)> saved;  // gets the records' text after each change
    std::function<void(const Respond&)> reload;
    Rota::Delayed delayed;
  };

  // Recovers from whatever an earlier worker left. The briefing's own settings play no part.
  Host(asio::io_context& loop, const Briefing& briefing, const Configuration& configuration, int totals_file,
       int fleet_file, Handlers handlers);

  // One line of the control protocol. A change is made even if its answer is not `awaited`, but for a
  // departure, which its caller has taken to have failed.
  void answer(const std::string& line, bool awaited, Server::Reply reply);
  static std::string refusal(const std::string& complaint, bool busy);
  nlohmann::json status();
  // How many commands have come since the last call, not counting `status`, `connections` and `add`.
  uint64_t take_command_count() { return std::exchange(commands_, 0); }

  void save();
  // Writes all the agent's files, for a state folder that has been emptied.
  void refill_folder();
  // Takes in what the state folder was too slow to give when the worker started.
  void catch_up_with_disk();
  void open_missing_doors() { registry_.open_missing_doors(); }
  void look_after_containers() { containers_.look_after_heirs(); }
  void count_bytes() { guests_.count(); }
  // Has the running totals written to the state folder, for the next supervisor.
  void copy_totals();
  // Begins the worker's end, and calls `done` when no seal is under way. `flush` follows that.
  void close(bool has_successor, bool leaves_channels, std::function<void()> done);
  void flush();

 private:
  // The commands that wait for a VM answer later. The others are `obey`'s.
  void begin(const nlohmann::json& request, const Respond& respond);
  void depart(const std::string& name, const std::string& destination, const Respond& respond);
  void once_saved(std::function<void(const std::string& error)> then);
  void once_saved_or_stalled(std::function<void()> then);
  void list_connections(const std::string& name, const Respond& respond);
  nlohmann::json obey(const std::string& command, const nlohmann::json& request);
  void publish_configuration();
  void find_vms();
  void admit_waiting_containers();
  void leave(bool on);
  void switch_to_tcp(const nlohmann::json& request);
  void apply_adjustments();
  [[nodiscard]] int64_t budget() const;

  asio::io_context& loop_;
  std::filesystem::path state_folder_;
  std::string invocation_;  // the texts of two files there
  std::string addresses_;
  Settings settings_;
  uint64_t restarts_;
  Handlers handlers_;
  Records records_;  // its VMs are only those that the earlier worker knew
  base::BackgroundWriter disk_;
  Errands saving_;
  std::shared_future<void> last_save_;
  bool saving_failed_ = false;
  Quotas quotas_;
  RunningTotals totals_;
  Guests guests_;
  fleet::CrashMonitor crashes_;
  PeerFinder peer_finder_;
  Registry registry_;
  Containers containers_{loop_, registry_, records_.removed_containers};
  TrafficMeter meter_;
  std::optional<Discovery> discovery_;
  std::future<std::vector<control::Enrolment>> enrolments_;  // until they have been read and admitted
  uint64_t commands_ = 0;
};

}  // namespace nearwire::agent
