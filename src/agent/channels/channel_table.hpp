// All the channels of the host, and the memory budget that they share.
//
// The work for one message does not grow with the number of channels. A pool that has grown is looked at
// every second, and any other channel every fifth.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "agent/channels/held_channel.hpp"

namespace nearwire::agent {

class ChannelTable {
 public:
  // An offer whose channel was sealed before it got its slot.
  using Unplaced = std::function<void(Session&, const wire::Offer&)>;
  using Channels = std::map<uint64_t, std::unique_ptr<HeldChannel>>;  // by id

  // `key` is from LeaseSigner::make_key.
  ChannelTable(asio::io_context& loop, std::shared_ptr<Quota> memory, RunningTotals& totals,
               Conntrack& host_conntrack, std::chrono::seconds probe_interval, const std::string& key,
               Unplaced unplaced);

  [[nodiscard]] bool has_room_for(const HeldChannel::End& one, const HeldChannel::End& other);
  // Finds or makes a channel for a verified connection. If there is no room, refuses both offers.
  void place(std::array<Session*, 2> sessions, Pair pair);
  void mapped(Session& session, const wire::Mapped& message);
  void grow(Session& session, const wire::Grow& message);
  void unread(const Vm& vm, const wire::Unread& message);
  void widen(Session& session, const wire::Widen& message);
  void probe(Session& session, const wire::Probe& message);

  [[nodiscard]] bool may_adopt(const ChannelName& name, const ChannelFile& file) const;
  // Takes over a channel that an earlier agent made for those two processes, which are by side.
  void adopt(const ChannelName& name, std::shared_ptr<ChannelFile> file, std::array<Session*, 2> sessions);
  // The session's process has called, and still has the channels that were adopted for it.
  void resume(Session& session);

  // A channel in which the other process has bytes to read stays in the budget until that has left it.
  void seal_all_of(const Session& session);
  // Unmaps the channels that the VM's ended sessions have left. The agent may map nothing of a departed VM.
  void note_departure(const Vm& vm);
  void seal_if(const std::function<bool(const HeldChannel&)>& doomed);

  // Takes effect at once: if unused blocks are not enough, the largest channels are sealed.
  void set_budget(int64_t bytes);

  [[nodiscard]] const Channels& all() const { return channels_; }
  [[nodiscard]] int64_t resident_bytes_of_ended() const;
  [[nodiscard]] const LeaseSigner& signer() const { return commons_.signer; }

 private:
  struct OfSession {
    std::unordered_set<HeldChannel*> channels;
    std::map<uint32_t, size_t> count_by_lane;
    std::map<const Vm*, size_t> count_by_peer;
  };
  using TwoVms = std::pair<const Vm*, const Vm*>;
  struct Between {
    std::shared_ptr<Share> share = std::make_shared<Share>(std::make_shared<Quota>(0));
    size_t channels = 0;
  };
  // A sealed channel whose pages hold bytes for one side. The other's session and VM may be gone.
  struct Ended {
    std::unique_ptr<HeldChannel> channel;
    int reader;
    const Vm* writers_vm;  // only to compare
  };

  // Null unless the session is that side of the channel.
  [[nodiscard]] HeldChannel* find(uint64_t id, const Session& session, int side) const;
  HeldChannel* find_with_room(const HeldChannel::Ends& ends);
  HeldChannel* make(const HeldChannel::Ends& ends);
  HeldChannel& enter(uint64_t id, const HeldChannel::Ends& ends, std::shared_ptr<ChannelFile> file,
                     int founder);
  // Pairs that were waiting are refused if there is a `refusal`, and otherwise offered again.
  std::unique_ptr<HeldChannel> drop(HeldChannel& channel, wire::Reason refusal = wire::Reason::kNone);
  void free_ended();

  [[nodiscard]] bool may_have_another(const Session& session, const Vm& peer) const;
  [[nodiscard]] int founder_of(const HeldChannel::Ends& ends) const;
  [[nodiscard]] Pool::Floor floor_for(const HeldChannel::Ends& ends) const;
  // Empty if there is no room for a new channel.
  [[nodiscard]] std::optional<Pool::Floor> affordable_floor(const HeldChannel::Ends& ends) const;
  [[nodiscard]] int64_t room_to_grow(const HeldChannel& channel, const Vm& payer) const;

  void tick_within(Clock::duration delay);
  void tick();
  void tick_all();
  [[nodiscard]] uint32_t price_for(const Pool& pool) const;
  [[nodiscard]] int64_t count_hoarded() const;
  void probe();

  HeldChannel::Commons commons_;
  std::shared_ptr<Quota> memory_;
  Conntrack& host_conntrack_;
  Unplaced unplaced_;
  base::Descriptor empty_netns_;  // where bells are made, so that they lead nowhere
  Channels channels_;
  std::multimap<HeldChannel::Ends, HeldChannel*> by_ends_;  // oldest first
  std::unordered_map<const Session*, OfSession> by_session_;
  std::map<TwoVms, Between> between_vms_;
  std::unordered_multimap<const Session*, Ended> ended_;  // by the reader
  std::unordered_set<HeldChannel*> grown_;                // those whose pools are above their floor
  int64_t hoarded_ = 0;                                   // as of the last tick
  uint64_t next_id_;
  uint64_t next_to_audit_ = 0;  // an id
  asio::steady_timer timer_;
  Clock::time_point next_tick_of_all_;
  std::chrono::seconds probe_interval_;  // 0: never
  Clock::duration shortest_probe_interval_;
  Clock::time_point next_probe_;
};

void refuse(Session& session, const wire::Offer& offer, wire::Reason reason);

}  // namespace nearwire::agent
