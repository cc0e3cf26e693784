// Sends single slots of an open channel back to TCP: on a guest's request, or because a ring stands still.
// Each end has one errand at most, however often it is asked for.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "agent/broker/vm.hpp"

namespace nearwire::agent {

// It lasts until its channel is sealed, which recalls all that is left.
class SlotRecalls : public std::enable_shared_from_this<SlotRecalls> {
 public:
  using Ends = std::array<SlotEnd, 2>;                          // of one slot, by side
  using PartyOf = std::function<const Party*(const SlotEnd&)>;  // null if its desk has ended

  SlotRecalls(asio::io_context& loop, std::shared_ptr<ChannelFile> file, PartyOf party_of)
      : loop_(loop), file_(std::move(file)), party_of_(std::move(party_of)) {}

  // Seals the slot, recalls the run of the end that is not `asker`, and wakes both.
  void recall_peer(const Ends& ends, uint32_t asker);
  // The same, and then `asker`'s own run. That also takes the marks off its socket.
  void recall_both(const Ends& ends, uint32_t asker);

  // A look visits the slots, and recalls each that has been stuck in one place since the last look.
  void begin_look() { stuck_before_ = std::exchange(stuck_, {}); }
  void look_at(const Ends& ends);
  [[nodiscard]] bool has_suspects() const { return !stuck_.empty(); }
  // For a successor: recalls the slot at once if it is sealed and has a run.
  void take_over(const Ends& ends);

 private:
  using Key = std::pair<uint32_t, uint32_t>;  // a slot and a side

  // Calls `then` when the end's errand is over, or at once if it has one already.
  void recall(const SlotEnd& end, const std::function<void(SlotRecalls&)>& then);
  void recall_runs(const Ends& ends);
  void wake(const Ends& ends) const;

  asio::io_context& loop_;
  std::shared_ptr<ChannelFile> file_;
  PartyOf party_of_;
  std::set<Key> under_way_;
  std::map<Key, uint32_t> stuck_;  // the read position in each such writer's ring
  std::map<Key, uint32_t> stuck_before_;
};

}  // namespace nearwire::agent
