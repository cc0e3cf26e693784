#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "agent/channels/held_channel.hpp"

namespace nearwire::agent {

// All the channels of the host, and the memory budget that they share.
class ChannelTable {
 public:
  // An offer whose channel was sealed before it got its slot.
  using Unplaced = std::function<void(Session&, const wire::Offer&)>;

  ChannelTable(asio::io_context& loop, std::shared_ptr<Quota> memory, RunningTotals& totals,
               Conntrack& host_conntrack, std::chrono::seconds probe_interval, Unplaced unplaced);

  // Finds or makes a channel for a verified connection. If there is no room, refuses both offers.
  void place(std::array<Session*, 2> sessions, Pair pair);
  void mapped(Session& session, const wire::Mapped& message);
  void grow(Session& session, const wire::Grow& message);
  void unread(Session& session, const wire::Unread& message);

  void seal_all_of(const Session& session);
  void seal_if(const std::function<bool(const HeldChannel&)>& doomed);

  // Takes effect at once: if unused blocks are not enough, the largest channels are sealed.
  void set_budget(int64_t bytes);

  [[nodiscard]] const std::map<uint64_t, std::unique_ptr<HeldChannel>>& all() const { return channels_; }

 private:
  // Null unless the session is that side of the channel.
  [[nodiscard]] HeldChannel* find(uint64_t id, const Session& session, int side) const;
  HeldChannel* link_with_room(const HeldChannel::Ends& ends);
  HeldChannel* make_link(const HeldChannel::Ends& ends);
  [[nodiscard]] const std::vector<HeldChannel*>& channels_of(const Session* session) const;
  [[nodiscard]] int64_t bytes_between(const HeldChannel& link) const;
  // Pairs that were waiting are refused if there is a `refusal`, and otherwise offered again.
  void drop(HeldChannel& link, wire::Reason refusal = wire::Reason::kNone);

  void tick_within(Clock::duration delay);
  void tick();
  [[nodiscard]] Pool::Thrift thrift() const;
  void probe();

  std::shared_ptr<Quota> memory_;
  RunningTotals& totals_;
  Conntrack& host_conntrack_;
  Unplaced unplaced_;
  base::Descriptor empty_netns_;  // where bells are made, so that they lead nowhere
  std::map<uint64_t, std::unique_ptr<HeldChannel>> channels_;
  std::map<const Session*, std::vector<HeldChannel*>> by_session_;  // oldest first
  std::map<std::pair<const Vm*, const Vm*>, std::set<const HeldChannel*>> by_vms_;
  uint64_t next_id_;
  asio::steady_timer timer_;
  uint64_t ticks_ = 0;
  std::chrono::seconds probe_interval_;  // 0: never
  Clock::duration shortest_probe_interval_;
  Clock::time_point next_probe_;
};

void refuse(Session& session, const wire::Offer& offer, wire::Reason reason);

}  // namespace nearwire::agent
