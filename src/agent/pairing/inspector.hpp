#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "agent/pairing/holders.hpp"
#include "agent/vms/errands.hpp"
#include "agent/vms/scheduling.hpp"

namespace nearwire::agent {

// Runs inspect_holders for one VM: away from the agent's thread, in batches, and at a limited rate.
class Inspector : public std::enable_shared_from_this<Inspector> {
 public:
  using Verdict = std::function<void(wire::Reason)>;

  Inspector(asio::io_context& loop, ino_t netns, std::shared_ptr<Turns> turns)
      : netns_(netns), turns_(std::move(turns)), timer_(loop), pulse_(loop), errands_(loop) {}

  // `verdict` is called later, in one of the VM's turns.
  void ask(const HolderQuery& query, Verdict verdict);

 private:
  void schedule();
  void start_batch();
  void take_pulse(Clock::duration after);
  void finish_batch(const std::vector<wire::Reason>& reasons, Clock::duration work);

  ino_t netns_;
  std::shared_ptr<Turns> turns_;
  std::vector<HolderQuery> queries_;  // for the next batch
  std::vector<Verdict> waiting_;      // in the order of `queries_`
  std::vector<Verdict> under_way_;
  bool busy_ = false;
  Allowance allowance_{std::chrono::milliseconds(500), 4};
  asio::steady_timer timer_;
  asio::steady_timer pulse_;
  Errands errands_;
};

}  // namespace nearwire::agent
