// Adds all the TCP traffic of each VM to the running totals, by cause, whether or not Nearwire is loaded into
// the program that sent it. The kernel is read every few seconds and on demand, away from the main thread.
#pragma once

#include <asio/steady_timer.hpp>

#include "agent/daemon/explainer.hpp"
#include "agent/vms/errands.hpp"

namespace nearwire::agent {

class TrafficMeter {
 public:
  using Reading = std::shared_future<sockets::Traffic>;
  using Listener = std::function<void(const Reading&)>;

  // `is_scraped` means that the operator has asked for metrics, which must be kept up to date.
  TrafficMeter(asio::io_context& loop, const Registry& registry, const Guests& guests, RunningTotals& totals,
               bool is_scraped);

  // Call it whenever the registry has changed.
  void follow_registry();
  // Calls `done` when the totals are up to date, or after a moment if some VM is slow to be read.
  void catch_up(std::function<void()> done, bool is_asked = true);
  // Shows `listener` all the VM's connections, or none if it is not here. Throws if too many wait already.
  void list(const std::string& vm, Listener listener);

  Explainer& explainer() { return explainer_; }

 private:
  // One VM's readings, of which one is under way at most. It outlives the VM for a last one.
  struct Gauge {
    control::VmSpec vm;
    uint64_t netns_cookie;
    sockets::TrafficReader reader;
    bool busy = false;
    Clock::duration cost{};                                 // the CPU time of the last reading
    Clock::time_point rests_until{};                        // before this it is read only on demand
    std::optional<sockets::TrafficReader::Scope> wanted{};  // of the next reading
    std::vector<Listener> listeners{};                      // likewise
  };

  void read_periodically();
  void match_registry();
  void request(const std::shared_ptr<Gauge>& gauge, sockets::TrafficReader::Scope scope,
               Listener listener = {});
  void begin_reading(const std::shared_ptr<Gauge>& gauge);
  void note_progress(const std::shared_ptr<Gauge>& gauge);
  // Returns the bytes that it has added.
  uint64_t count(const control::VmSpec& vm, const Reading& reading);

  asio::io_context& loop_;
  const Registry& registry_;
  RunningTotals& totals_;
  sockets::TrafficReader::Scope unasked_;  // of the readings that no command has asked for
  Explainer explainer_;
  Errands errands_;
  // Readings that nobody has asked for get a 300th of a core. With very many sockets they come less often.
  Allowance allowance_{std::chrono::milliseconds(50), 300};
  asio::steady_timer timer_;
  bool registry_changed_ = false;
  bool has_matched_ = false;
  std::string read_last_;  // the VM whose turn came last
  std::map<std::string, std::shared_ptr<Gauge>> gauges_;
};

}  // namespace nearwire::agent
