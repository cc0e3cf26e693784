// Adds all the TCP traffic of each VM to the running totals, by cause, whether or not Nearwire is loaded into
// the program that sent it. The kernel is read every few seconds and on demand, away from the main thread.
#pragma once

#include <asio/steady_timer.hpp>

#include "agent/common/errands.hpp"
#include "agent/reports/explainer.hpp"
#include "agent/reports/limited_guests.hpp"

namespace nearwire::agent {

class TrafficMeter {
 public:
  // Gets the connections, or what went wrong.
  using Listener = std::function<void(std::vector<ListedConnection>, std::exception_ptr)>;

  // `is_scraped` means that the operator has asked for metrics, which must be kept up to date.
  TrafficMeter(Rota& rota, const Broker& broker, const Local& local, RunningTotals& totals, bool is_scraped);

  // Call it whenever the registry has changed.
  void follow_registry();
  // Calls `done` when the totals are up to date, or after a moment if some VM is slow to be read.
  // On a host with very many sockets it calls it at once, and brings only the stalest VMs up to date.
  void catch_up(std::function<void()> done, bool is_asked = true);
  // Shows `listener` all the VM's connections, even if it has departed. Throws if too many wait already.
  void list(const std::string& vm, Listener listener);
  // The same, but it shows none of a departed VM, and returns false where that would throw.
  bool list_if_prompt(const std::string& vm, Listener listener);

  // Counts that rise for as long as a VM stays here.
  struct Sent {
    sockets::Amount tcp;  // up to its last reading
    uint64_t opened = 0;  // connections, likewise
    uint64_t ring_bytes = 0;
  };
  [[nodiscard]] Sent sent_by(const std::string& vm);

 private:
  // One VM's readings, of which one is under way at most. It outlives the VM for a last one.
  struct Gauge {
    control::VmSpec vm;
    uint64_t netns_cookie;
    ino_t netns;
    sockets::TrafficReader reader;
    bool only_lists = false;  // the VM has departed, and another host may be counting its bytes
    bool busy = false;
    Clock::duration cost{};  // the CPU time of the last reading
    Clock::time_point read_at{};
    Clock::time_point rests_until{};                        // before this it is read only on demand
    std::optional<sockets::TrafficReader::Scope> wanted{};  // of the next reading
    std::vector<Listener> listeners{};                      // likewise
    Sent sent{};
    std::unordered_set<std::string> limited_files{};  // from the last reading
  };

  // A reading on its way into the totals.
  struct Tally {
    std::shared_ptr<Gauge> gauge;
    std::vector<Listener> listeners;
    bool lists = false;
    sockets::Traffic traffic{};
    std::exception_ptr error{};
    std::map<Cause, uint64_t> bytes{};
    std::unordered_set<uint64_t> leased{};
    std::vector<ListedConnection> listed{};
    Clock::duration cost{};
    size_t explained = 0;  // of the traffic's connections
  };

  void read_periodically();
  void match_registry();
  bool list_departed(const Vm& vm, Listener listener);
  void request(const std::shared_ptr<Gauge>& gauge, sockets::TrafficReader::Scope scope,
               Listener listener = {});
  void begin_reading(const std::shared_ptr<Gauge>& gauge);
  void note_progress(const std::shared_ptr<Gauge>& gauge);
  void take_step();
  [[nodiscard]] size_t sockets_of(const Gauge& gauge) const;
  void read_stalest();
  void explain_some(Tally& tally);
  void finish(Tally& tally);
  // A gauge that only lists counts a departed VM as here.
  [[nodiscard]] const Vm* if_here(const Gauge& gauge) const;

  asio::io_context& loop_;
  const Registry& registry_;
  const Local& local_;
  RunningTotals& totals_;
  sockets::TrafficReader::Scope unasked_;  // of the readings that no command has asked for
  Explainer explainer_;
  std::shared_ptr<LimitedGuests> limited_guests_ = std::make_shared<LimitedGuests>();
  Errands errands_;
  std::shared_ptr<Turns> turns_;  // readings are explained in short steps, one after another
  std::deque<std::shared_ptr<Tally>> unexplained_;
  // Readings that nobody has asked for get a 300th of a core. With very many sockets they come less often.
  Allowance allowance_{std::chrono::milliseconds(50), 300};
  asio::steady_timer timer_;
  bool registry_changed_ = false;
  bool has_matched_ = false;
  std::string read_last_;  // the VM whose turn came last
  std::map<std::string, std::shared_ptr<Gauge>> gauges_;
  std::map<VmId, std::weak_ptr<Gauge>> departed_;
};

}  // namespace nearwire::agent
