// The end of a channel, or of one dead desk's slots, from the moment that the rings are sealed:
//
//   1. Each desk's errands recall the runs of its ends, from its heirs' descriptors if it has died.
//   2. The rings that still owe bytes are frozen, or stranded if nobody is left to send those. A channel's
//      header is sealed, and the processes are woken.
//   3. Another errand marks a channel's memfd as sealed, for the hypervisor.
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

  struct Part {
    Party* party;  // which may end at once afterwards
    int side;
    uint32_t desk;
    std::vector<SlotEnd> ends{};  // to recall
  };
  struct Extent {
    std::vector<uint32_t> slots;    // for a channel, all that have ever been given out
    channel::Desk* dead = nullptr;  // null for a channel
  };

  Sealing(asio::io_context& loop, const to_local::Line& local, const Errands& file_errands)
      : loop_(loop), local_(local), file_errands_(file_errands) {}

  // `id` is the channel's, or a new one for a desk. A desk's seal keeps `clearings` until step 2, and a
  // channel's waits for it.
  void begin(uint64_t id, const std::shared_ptr<ChannelFile>& file, Extent extent, std::vector<Part> parts,
             const std::shared_ptr<Barrier>& clearings);

 private:
  struct Seal {
    std::vector<std::shared_ptr<Barrier>> departures;  // the last to go, when nothing is mapped any more
    std::shared_ptr<ChannelFile> file;
    Extent extent;
    std::shared_ptr<Barrier> clearings;
    asio::steady_timer timer;
    int awaited = 0;
    bool is_announced = false;
    bool is_marked = false;
    bool is_overdue = false;
  };

  // Does nothing if the seal has ended.
  void advance(uint64_t id, const std::function<void(Seal&)>& change);
  void announce(uint64_t id, Seal& seal);

  asio::io_context& loop_;
  const to_local::Line& local_;
  const Errands& file_errands_;
  std::unordered_map<uint64_t, Seal> seals_;
};

}  // namespace nearwire::agent
