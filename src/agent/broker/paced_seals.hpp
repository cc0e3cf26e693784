// Spreads out the seals that an operator's command calls for.
//
// A seal costs the agent and two programs some system calls for each connection. For a whole dense host that
// is seconds of CPU time, just as the programs begin to need more for TCP. All at once, it would overload a
// busy host, whose clients' retries then keep it so. So seals take the time that the host can spare, and
// more only to end within control::kLongestPacedSeals. journal/commands-on-a-busy-host.md has the figures.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "agent/common/scheduling.hpp"

namespace nearwire::agent {

class PacedSeals {
 public:
  struct Item {
    uint64_t channel;
    int64_t cost;  // in connections
  };
  // Seals that channel, if it is still there and still has to go. True if it has.
  using Seal = std::function<bool(uint64_t)>;
  using SpareCores = std::function<double()>;

  PacedSeals(asio::io_context& loop, Seal seal) : seal_(std::move(seal)), timer_(loop) {}

  void go_by(SpareCores meter) { meter_ = std::move(meter); }
  // Replaces those that wait, and keeps their deadline. A small host's are all sealed within this call.
  void plan(std::deque<Item> items);
  // Calls `done` once none waits.
  void await(std::function<void()> done);

 private:
  void step();
  void earn();

  Seal seal_;
  std::deque<Item> waiting_;
  int64_t cost_left_ = 0;
  double allowance_ = 0;
  SpareCores meter_ = [] { return 1.0; };
  double spare_cores_ = 0;
  Clock::time_point measured_at_;
  Clock::time_point deadline_;
  asio::steady_timer timer_;
  std::vector<std::function<void()>> awaiting_;
};

}  // namespace nearwire::agent
