#pragma once

#include "agent/common/running_totals.hpp"
#include "agent/qemu/regions.hpp"

namespace nearwire::agent::qemu {

// The conversations with the machines' agents. Whatever goes wrong with either agent, the cure is the same:
// the stay ends, which seals its channels and retires its regions, and another begins.
class Stays {
 public:
  struct Handlers {
    to_broker::Line broker;
    std::function<void(const std::shared_ptr<Machine>&, uint64_t boot)> booted;
    std::function<void(const std::shared_ptr<Machine>&, RemoteLocal::End)> lost;  // its stay has ended
  };

  Stays(Rota& rota, RunningTotals& totals, Handlers handlers);

  // For a machine that is here.
  void begin(const std::shared_ptr<Machine>& machine, base::Descriptor port);
  void end(Machine& machine, bool has_died = false);
  Regions& regions() { return regions_; }

  // Passes a message of the broker on to the machines that it concerns. False if the host's own kernel must
  // hear it.
  bool carry(to_local::Message& message) { return count_ != 0 && route(message); }

  // Completes the answer of the host's own kernel, with what was last known of the machines.
  void add_timeouts(to_broker::Firewalls& answer);

 private:
  bool route(to_local::Message& message);
  void hear(const std::shared_ptr<Machine>& machine, const RemoteLocal::News& news);
  void tell_broker(to_broker::Message message);

  Rota& rota_;
  RunningTotals& totals_;
  Handlers handlers_;
  Regions regions_;
  struct Firewall;
  std::shared_ptr<Firewall> firewall_;  // the host's, from the first stay on
  Errands firewall_errands_;
  std::chrono::seconds hosts_timeout_ = std::chrono::seconds::max();
  std::map<uint32_t, Machine*> heard_;  // by stay
  uint32_t count_ = 0;
};

}  // namespace nearwire::agent::qemu
