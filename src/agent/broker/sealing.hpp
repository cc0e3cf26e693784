// The end of a channel, from the moment that its rings are sealed:
//
//   1. Each side's errands make its sockets with unread bytes reset on close.
//   2. The header is sealed, the sleepers are woken, and both processes are paged.
//   3. Meanwhile another errand marks the memfd as sealed, for the hypervisor.
//
// A VM's departure is confirmed only after all three, since its guest can learn nothing through the channel
// afterwards. But a VM may not hold up its peer. If step 1 is slow, the seal goes on after
// kLongest. The writers then have no proof that their bytes are safe, and take a FIN for a reset.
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
    Party& party;  // which may end at once afterwards
    std::vector<SlotEnd> readers{};
  };

  Sealing(asio::io_context& loop, const to_local::Line& local, const Errands& file_errands)
      : loop_(loop), local_(local), file_errands_(file_errands) {}

  // `slots` are those that have sleepers to wake.
  void begin(uint64_t channel, const std::shared_ptr<ChannelFile>& file, std::vector<uint32_t> slots,
             std::array<Side, 2> sides);
  void hear(const to_broker::ReadersSet& message);

 private:
  struct Seal {
    std::array<std::shared_ptr<Barrier>, 2> departures;  // the last to go, when nothing is mapped any more
    std::shared_ptr<ChannelFile> file;
    std::vector<uint32_t> slots;
    asio::steady_timer timer;
    std::array<bool, 2> is_at_first_step{};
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
