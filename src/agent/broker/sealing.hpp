// The end of a channel, from the moment that its rings are sealed:
//
//   1. Each side's errands recall the runs of its ends, from its heirs' descriptors if it has died.
//   2. The rings that still owe bytes are frozen, or stranded if nobody is left to send those. The header is
//      sealed, and both processes are woken.
//   3. Another errand marks the memfd as sealed, for the hypervisor.
//
// A VM's departure is confirmed only after its own part of step 1 and both other steps. A VM may not hold up
// its peer, so if step 1 is slow, the seal goes on after kLongest. The slow side's bytes then come late.
// Nor does a VM with its own kernel wait any longer for itself, since it may be paused. Its agent and its
// copy of the rings go with it, and the recall follows when it runs again.
#pragma once

#include <asio/steady_timer.hpp>
#include <memory>
#include <unordered_map>

#include "agent/broker/vm.hpp"
#include "agent/common/errands.hpp"

namespace nearwire::agent {

// The seals that are under way.
class Sealing {
 public:
  static constexpr std::chrono::milliseconds kLongest{1000};

  struct Side {
    Party& party;                 // which may end at once afterwards
    std::vector<SlotEnd> ends{};  // to recall
  };

  Sealing(asio::io_context& loop, const to_local::Line& local, const Errands& file_errands)
      : loop_(loop), local_(local), file_errands_(file_errands) {}

  // `slots` is how many have ever been given out.
  void begin(uint64_t channel, const std::shared_ptr<ChannelFile>& file, uint32_t slots,
             std::array<Side, 2> sides);

 private:
  struct Seal {
    std::array<std::shared_ptr<Barrier>, 2> departures;  // the last to go, when nothing is mapped any more
    std::shared_ptr<ChannelFile> file;
    uint32_t slots;
    asio::steady_timer timer;
    int recalling_sides = 0;
    bool is_announced = false;
    bool is_marked = false;
    bool is_overdue = false;
  };

  // Does nothing if the seal has ended.
  void advance(uint64_t channel, const std::function<void(Seal&)>& change);
  void announce(uint64_t channel, Seal& seal);

  asio::io_context& loop_;
  const to_local::Line& local_;
  const Errands& file_errands_;
  std::unordered_map<uint64_t, Seal> seals_;  // by channel
};

}  // namespace nearwire::agent
