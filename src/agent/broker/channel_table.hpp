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

#include "agent/broker/paced_seals.hpp"
#include "agent/broker/probing.hpp"
#include "agent/channels/budget.hpp"
#include "agent/channels/waking.hpp"

namespace nearwire::agent {

class ChannelTable {
 public:
  // An offer whose channel was sealed before it got its slot.
  using Unplaced = std::function<void(Party&, const wire::Offer&)>;
  using Channels = Probing::Channels;

  ChannelTable(asio::io_context& loop, std::shared_ptr<Quota> memory, RunningTotals& totals,
               const to_local::Line& local, std::chrono::seconds probe_interval, const LeaseSigner& signer,
               Unplaced unplaced);

  void await_bells() const { bells_.await(); }
  [[nodiscard]] bool has_room_for(const HeldChannel::End& one, const HeldChannel::End& other);
  // Finds or makes a channel for a verified connection. If there is no room, refuses both offers.
  void place(std::array<Party*, 2> parties, Pair pair);
  // Sees that the two have desks in a channel in which their connections can claim slots, and that `one` has
  // a desk there for that lane. False if there is no room.
  bool provide(Party& one, uint32_t lane, Party& other);
  // Whether they have such a channel, or their families have one that takes newcomers.
  [[nodiscard]] bool are_acquainted(const Party& one, const Party& other) const;
  // How many desks it has ever given out or adopted.
  [[nodiscard]] int64_t desks_given() const { return desks_given_; }
  // The process of that name, if the party has such a channel with it.
  [[nodiscard]] Party* partner_named(const Party& party, uint64_t name) const;
  void count_joins();
  void mapped(Party& party, const wire::Mapped& message);
  void grow(Party& party, const wire::Grow& message);
  void recall(const Vm& vm, const wire::Recall& message);
  void recall(const Vm& vm, const wire::RecallSocket& message);
  void widen(Party& party, const wire::Widen& message);
  void probe(Party& party, const wire::Probe& message);
  void unanswered(Party& party, const to_broker::Unanswered& message);
  // Of the VM's network, or with null the host's. `since` is to_broker::NetworkChanged's.
  void note_network_change(Vm* vm, uint64_t since);
  Probing& probing() { return probing_; }

  // Takes over a channel that an earlier agent made.
  void adopt(const ChannelName& name, std::shared_ptr<ChannelFile> file, HeldChannel::Desks desks);
  // Takes over a sealed one, which that side still has.
  void adopt_sealed(Party& party, to_broker::FoundSealed found);
  // The party's process has called, and still has the channels that were adopted for it.
  void resume(Party& party);

  void seal_all_of(const Party& party);
  // For a VM with its own kernel, which takes its memory along.
  void note_departure(const Vm& vm);
  void seal_if(const std::function<bool(const HeldChannel&)>& doomed);
  // The same at the pace of PacedSeals, for the operator's switches. It replaces the last such test.
  void forbid(std::function<bool(const HeldChannel&)> is_forbidden);
  void pace_seals_by(PacedSeals::SpareCores meter) { paced_.go_by(std::move(meter)); }
  // Calls `done` once the switches and the budget call for no more seals.
  void await_paced_seals(std::function<void()> done) { paced_.await(std::move(done)); }

  // New channels say so in their names, for a successor that has the setting off.
  void set_wide_families(bool is_on) { has_wide_families_ = is_on; }
  // If unused blocks are not enough, the channels that do least with their memory are sealed, at that pace
  // too. Empty: automatic.
  void set_budget(std::optional<int64_t> chosen);

  [[nodiscard]] const Channels& all() const { return channels_; }
  [[nodiscard]] std::vector<const HeldChannel*> of(const Party& party) const;
  // Those that are sealed, and kept for the sake of their bytes.
  [[nodiscard]] std::vector<const HeldChannel*> ended() const;
  [[nodiscard]] const LeaseSigner& signer() const { return commons_.signer; }

 private:
  struct OfParty {
    std::unordered_set<HeldChannel*> channels;
    std::map<uint32_t, size_t> count_by_lane;
    std::map<const Vm*, size_t> count_by_peer;
  };
  struct HashOfEnds {
    size_t operator()(const HeldChannel::Ends& ends) const {
      const std::hash<Party*> hash;
      return (hash(ends[0].party) + ends[0].lane) * 0x9e37'79b9 + hash(ends[1].party) + ends[1].lane;
    }
  };
  using Families = std::array<SessionId, 2>;  // by side
  using TwoVms = std::pair<const Vm*, const Vm*>;
  struct Between {
    std::shared_ptr<Share> share = std::make_shared<Share>(std::make_shared<Quota>(0));
    size_t channels = 0;
  };
  // A sealed channel that stays in the budget while that side has a stake in it. The other's party and VM may
  // be gone.
  struct Ended {
    std::shared_ptr<HeldChannel> channel;
    int side;
    const Vm* others_vm;  // only to compare
  };

  // Null unless the party has a desk at that side of the channel.
  [[nodiscard]] HeldChannel* find(uint64_t id, const Party& party, int side) const;
  [[nodiscard]] std::set<HeldChannel*> channels_of(const Vm& vm) const;
  // What the budget has left, beside the slots that guests may claim.
  [[nodiscard]] int64_t spare_bytes() const;
  void promise_slots(HeldChannel& channel);
  HeldChannel* find_with_room(const HeldChannel::Ends& ends);
  static Families families_of(const Party& one, const Party& other);
  // The channel that takes newcomers of both, and the side of the first.
  [[nodiscard]] std::pair<HeldChannel*, int> find_open(const Party& one, const Party& other) const;
  bool introduce_in_present_channel(Party& one, uint32_t lane, Party& other);
  // True if the party has that desk afterwards.
  bool give_desk(HeldChannel& channel, int side, Party& party, uint32_t lane);
  void give_siblings_desks(HeldChannel& channel, int side);
  void end_desk(HeldChannel& channel, int side, uint32_t desk);
  void count_desk(HeldChannel& channel, int side, const Party& party);
  void uncount_desk(const HeldChannel& channel, int side, const Party& party);
  void forget_open(const HeldChannel& channel);
  void close_to_newcomers(HeldChannel& channel);
  HeldChannel* make(const HeldChannel::Ends& ends);
  HeldChannel& enter(uint64_t id, const HeldChannel::Ends& ends, std::shared_ptr<ChannelFile> file,
                     int founder);
  // Pairs that were waiting are refused if there is a `refusal`, and otherwise offered again.
  std::unique_ptr<HeldChannel> drop(HeldChannel& channel, wire::Reason refusal = wire::Reason::kNone);
  // The same, but it is kept for each party that stays and has a stake in it.
  void end(HeldChannel& open, const Party* gone = nullptr);
  void free_ended();
  void plan_seals();
  bool seal_if_due(uint64_t id);

  [[nodiscard]] bool may_have_another(const Party& party, const Vm& peer) const;
  [[nodiscard]] int founder_of(const HeldChannel::Ends& ends) const;
  [[nodiscard]] Pool::Floor floor_for(const HeldChannel::Ends& ends) const;
  // Empty if there is no room for a new channel.
  [[nodiscard]] std::optional<Pool::Floor> affordable_floor(const HeldChannel::Ends& ends) const;
  [[nodiscard]] int64_t room_to_grow(const HeldChannel& channel, const Vm& payer) const;

  void tick_within(Clock::duration delay);
  void tick();
  void tick_all();
  void size_budget();
  [[nodiscard]] bool is_memory_spare() const { return memory_->used < memory_->capacity / 8 * 5; }
  [[nodiscard]] uint32_t price_for(const Pool& pool) const;
  [[nodiscard]] int64_t count_hoarded() const;
  void watch_for_stalls();

  HeldChannel::Commons commons_;
  std::shared_ptr<Quota> memory_;
  std::optional<AutomaticBudget> automatic_;
  Unplaced unplaced_;
  BellFoundry bells_;
  Channels channels_;
  Tour<Channels> ticking_;
  Probing probing_;
  Tour<Channels> watching_{commons_.loop, channels_};
  std::unordered_map<HeldChannel::Ends, std::vector<HeldChannel*>, HashOfEnds>
      by_ends_;                              // offered, oldest first
  std::map<Families, HeldChannel*> open_;    // those that take newcomers
  std::map<uint64_t, Families> open_by_id_;  // the same
  std::unordered_map<const Party*, OfParty> by_party_;
  std::map<TwoVms, Between> between_vms_;
  std::map<const Vm*, size_t> count_by_vm_;
  std::unordered_multimap<const Party*, Ended> ended_;  // by that side's party
  std::unordered_set<HeldChannel*> grown_;              // whose pools have grown, or have just asked to
  int64_t hoarded_ = 0;                                 // as of the last tick
  int64_t desks_given_ = 0;
  uint64_t next_id_;
  uint64_t next_to_audit_ = 0;  // an id
  asio::steady_timer timer_;
  asio::steady_timer next_watch_{commons_.loop};
  Clock::time_point next_tick_of_all_;
  bool has_wide_families_ = false;
  std::function<bool(const HeldChannel&)> is_forbidden_ = [](const HeldChannel&) { return false; };
  PacedSeals paced_{commons_.loop, std::bind_front(&ChannelTable::seal_if_due, this)};
};

}  // namespace nearwire::agent
