#pragma once

#include <optional>
#include <utility>

#include "agent/broker/broker.hpp"
#include "agent/daemon/configuration.hpp"
#include "agent/daemon/peer_finder.hpp"
#include "agent/daemon/qemu_commands.hpp"
#include "agent/daemon/registrar.hpp"
#include "agent/daemon/server.hpp"
#include "agent/daemon/store.hpp"
#include "agent/daemon/tether.hpp"
#include "agent/messages/link.hpp"
#include "agent/reports/sampler.hpp"

namespace nearwire::agent {

// The worker's parts put together, and the commands of src/control that act on them.
class Host {
 public:
  struct Handlers {
    std::function<void()> progressed;  // is called often in the course of long work
    std::function<void(const Respond&)> reload;
    Rota::Delayed delayed;
  };

  // Recovers from whatever an earlier worker left. The briefing's own settings play no part.
  Host(asio::io_context& loop, const Briefing& briefing, const Configuration& configuration, int totals_file,
       Handlers handlers);

  // One line of the control protocol. A change is made even if its answer is not `awaited`, but for a
  // departure, which its caller has taken to have failed.
  void answer(const std::string& line, bool awaited, const Server::Reply& reply);
  static std::string refusal(const std::string& complaint, bool busy);
  // Has a job write the status in that form, and then replies.
  void report_status(std::function<std::string(const nlohmann::json&)> form, Server::Reply reply);
  // The same for a sample of its traffic.
  void report_traffic(std::chrono::milliseconds length, bool is_stranger,
                      std::function<std::string(const nlohmann::json&)> form, Server::Reply reply);
  // How many commands have come since the last call, not counting reports and `add`.
  uint64_t take_command_count() { return std::exchange(commands_, 0); }

  // For a state folder that has been emptied.
  void refill_folder() { store_.publish(); }
  base::Table& table() { return store_.records().table(); }
  // Takes in what the state folder was too slow to give when the worker started.
  void admit_waiting_containers() { registrar_.admit_waiting_containers(); }
  // Tries again what has failed.
  void repair();
  void look_after_containers() { registrar_.look_after_containers(); }
  void look_for_socket_maps() { local_.look_for_socket_maps(); }
  void count_bytes() {
    local_.count();
    broker_.parties.channels().count_joins();
  }
  // Begins the worker's end, and calls `done` when no seal is under way. `flush` follows that.
  void close(bool has_successor, bool leaves_channels, std::function<void()> done);
  // Returns the records, as Store::close does.
  nlohmann::json flush(bool has_successor);

 private:
  // The commands that wait for a VM answer later. The others are `obey`'s.
  void begin(nlohmann::json request, const Server::Reply& reply);
  void depart(const std::string& name, const std::string& destination, const Respond& respond);
  void list_connections(const std::string& name, const Server::Reply& reply);
  void report(std::function<std::string()> job, Server::Reply reply);
  void save_own_records();
  nlohmann::json obey(const std::string& command, const nlohmann::json& request);
  void switch_to_tcp(const nlohmann::json& request);
  void follow_trial(bool is_on_tcp);
  void apply_adjustments();
  [[nodiscard]] Policy policy() const;
  [[nodiscard]] std::optional<int64_t> budget() const;

  asio::io_context& loop_;
  std::filesystem::path state_folder_;
  Settings settings_;
  std::string tickets_refusal_;
  uint64_t restarts_;
  Handlers handlers_;
  Store store_;
  Records records_;  // its VMs are only those that the earlier worker knew
  Errands reports_;
  Quotas quotas_;
  RunningTotals totals_;
  fleet::CrashMonitor crashes_;
  PeerFinder peer_finder_;
  Rota rota_;
  Link link_;
  Local local_;
  Broker broker_;
  Registry& registry_ = broker_.registry;
  Registrar registrar_{loop_,    state_folder_, settings_, store_,
                       records_, registry_,     crashes_,  [this] { save_own_records(); }};
  qemu::Machines machines_{{rota_, registry_, crashes_, totals_, link_.to_broker(), store_.records(),
                            [this] { store_.export_changes(); }}};
  TrafficMeter meter_;
  Sampler sampler_{loop_, registry_, meter_, settings_.name};
  uint64_t commands_ = 0;
  bool is_on_tcp_for_trial_ = false;
  asio::steady_timer trial_lease_{loop_};
};

}  // namespace nearwire::agent
