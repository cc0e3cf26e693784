#pragma once

#include <array>
#include <memory>
#include <set>
#include <vector>

#include "agent/broker/sealing.hpp"
#include "agent/broker/slot_recalls.hpp"
#include "agent/channels/lease.hpp"
#include "agent/channels/pool.hpp"
#include "agent/common/running_totals.hpp"

namespace nearwire::agent {

// The two offers of one connection, by side.
using Pair = std::array<wire::Offer, 2>;

// One channel as the agent holds it: the memory, the parties at its desks, and the connections in its slots.
class HeldChannel {
 public:
  struct End {
    Party* party;
    uint32_t lane;

    auto operator<=>(const End&) const = default;
  };
  using Ends = std::array<End, 2>;

  struct Desk {
    Party* party;  // null once the channel has gone on without it
    SessionId session;
    uint64_t name;  // 0 unless the guests take the slots
    uint32_t lane;
    std::shared_ptr<const base::Descriptor> bell{};  // while the channel takes newcomers
    uint64_t told = 0;                               // a bit for each desk of the other side
    bool is_mapped = false;
  };
  using Desks = std::array<std::vector<Desk>, 2>;  // by side

  // What all the channels of a host have in common.
  struct Commons {
    asio::io_context& loop;
    RunningTotals& totals;
    LeaseSigner signer;
    Errands file_errands;  // for ChannelFile's calls, which either of two VMs can hold up
    const to_local::Line& local;
    Sealing sealing{loop, local, file_errands};
    Clock::time_point network_changed{};  // the host's
    // What the slots that guests may claim would add to the budget.
    std::shared_ptr<Share> promised = std::make_shared<Share>(std::make_shared<Quota>(0));
  };

  // Who pays for a channel.
  struct Funding {
    int founder;                         // a side
    std::shared_ptr<Share> between_vms;  // the pools of all channels between the same two VMs
  };

  // What a new channel takes from its founder, beside its pool: a page, and the memfd and the two bells until
  // both sides have them.
  static constexpr int64_t kFirstControlBytes = 4096;
  static constexpr int kFirstDescriptors = 3;

  // `grant`, `adopt` or `adopt_sealed` must follow.
  HeldChannel(Commons& commons, uint64_t id, const Ends& ends, std::shared_ptr<ChannelFile> file,
              const Funding& funding);
  HeldChannel(const HeldChannel&) = delete;
  HeldChannel& operator=(const HeldChannel&) = delete;
  ~HeldChannel();

  // For a new channel. Sends both sides its memfd and the bells, which are by side.
  void grant(base::Descriptor memfd, std::array<base::Descriptor, 2> bells, Pool::Floor floor);
  // For one that an earlier agent made. It gives out no slot until `note_mapped` has come from both sides.
  void adopt(Desks desks);
  void adopt_sealed(Desks desks);

  [[nodiscard]] uint64_t id() const { return id_; }
  // Each has the party of some desk. All of a side have one VM and one memory cgroup.
  [[nodiscard]] const Ends& ends() const { return ends_; }
  [[nodiscard]] Vm& vm(int side) const { return ends_[side].party->vm; }
  [[nodiscard]] bool is_enabled() const { return mapped_[0] && mapped_[1]; }
  [[nodiscard]] const Share& between_vms() const { return *between_vms_; }
  // Whether its guests take the slots by themselves. All that the agent knows of those is then their word.
  [[nodiscard]] bool is_claimed() const { return ends_[0].lane == wire::Offer::kLaneOfClaims; }
  Pool& pool() { return pool_; }

  // These are in desks.cpp.
  [[nodiscard]] const std::vector<Desk>& desks(int side) const { return desks_[side]; }
  [[nodiscard]] std::optional<uint32_t> find_desk(int side, const Party& party, uint32_t lane = 0) const;
  [[nodiscard]] bool has_party(int side, const Party& party) const;
  // Null if its desk has ended.
  [[nodiscard]] Party* party_of(const SlotEnd& end) const;
  // While it takes newcomers, and that side has fewer than channel::kDesks.
  void add_desk(int side, Party& party, uint32_t lane, base::Descriptor bell);
  // Tells that party, or every one if it is null, of the desks that are new to it.
  void introduce_to(const Party* only);
  // Frees the agent's descriptors of the memfd and the bells.
  void take_no_newcomers();
  // An earlier agent gave these two their desks, and did not introduce them.
  [[nodiscard]] bool may_never_meet(int side, uint32_t desk, uint32_t peers_desk) const;
  [[nodiscard]] bool can_outlive(const Party& dead) const;
  // For a desk whose process is dead or never had it, and that is not its side's last. `seal` is a new id.
  void end_desk(int side, uint32_t number, uint64_t seal);

  // Whether one more connection fits. Now and then it frees the slots that both ends have left.
  bool make_room();
  // Whether its guests can claim some more slots, which are paid for here if need be.
  bool make_room_for_claims();
  // Lets its guests claim the slots that are paid for, and as many more as would take so many bytes.
  void promise_slots(int64_t most_bytes);
  [[nodiscard]] bool can_pay_for_desk() const;
  // Takes note of the connections that have taken slots since the last call.
  void count_joins();
  // Gives the pair a slot, at once or when both sides have mapped the channel. `make_room` must agree.
  void admit(const Pair& pair);
  // That desk has mapped the channel, or has called this agent and still has it.
  void note_mapped(int side, uint32_t desk);
  // These serve wire::Recall and wire::RecallSocket.
  void recall_peer(uint32_t slot, int asker);
  void recall_both(uint32_t slot, int asker);
  void widen(const Party& party, const wire::Widen& message);
  // Grants up to `blocks` in all, as far as both sides have mapped, and has them map further ahead.
  void grow_to(uint32_t blocks, int payer);

  // Seals every ring at once, and starts the rest (sealing.hpp). Returns the pairs that never got their slot.
  std::vector<Pair> seal();
  // For a process that has died since, with bytes unread. Its part of the seal is done again, for its heirs.
  void serve_heirs(const Party& dead, int side) const;

  // Recalls each slot with a ring whose unread bytes nobody has read since the last call, or whose writer has
  // not acted on a seal.
  void recall_stalled();
  // Counts the calls in a row at which the channel has carried no connection.
  uint32_t tick_unused();
  // Frees the pages that the channel should not have, if there are any.
  void audit();

  // How many have ever been used.
  [[nodiscard]] uint32_t slots() const;
  [[nodiscard]] Lease lease(uint32_t slot) const;
  // The slot in which that side has the socket attached.
  [[nodiscard]] std::optional<uint32_t> find_claimed(uint64_t cookie, int side) const;
  [[nodiscard]] SlotEnd end_of(uint32_t slot, int side) const;
  [[nodiscard]] bool carries_any_of(const std::set<uint16_t>& ports) const;
  [[nodiscard]] bool has_unread(int side) const;
  // Whether that side is in a slot with unread bytes, or with a peer whose socket resets on close.
  [[nodiscard]] bool has_stake(int side) const;
  [[nodiscard]] std::vector<uint32_t> live_slots() const;
  [[nodiscard]] int64_t charged_bytes() const { return control_.amount() + pool_.bytes(); }
  [[nodiscard]] const std::shared_ptr<ChannelFile>& file() const { return file_; }

 private:
  [[nodiscard]] channel::Channel& memory() const { return file_->memory(); }
  [[nodiscard]] SlotRecalls::Ends ends_of(uint32_t slot) const { return {end_of(slot, 0), end_of(slot, 1)}; }
  [[nodiscard]] bool is_live(uint32_t slot) const;
  void add_lease(const Lease& lease);
  // The bytes that so many slots in all would add to what the channel has paid for.
  [[nodiscard]] int64_t cost_of_slots(size_t slots) const;
  // What the budget has left, beside all that has been promised.
  [[nodiscard]] int64_t spare_bytes() const;
  [[nodiscard]] bool may_have_slots(size_t slots) const;
  void attach(const Pair& pair);
  // These keep Vm::slots.
  void index_sockets(uint32_t slot);
  void forget_sockets(uint32_t slot);
  [[nodiscard]] bool has_room_for_errand() const;
  void settle_adopted_slots(int side, uint32_t desk);
  [[nodiscard]] bool has_ended(int side, uint32_t desk) const;
  void send_grant(uint32_t side, uint32_t number, uint32_t peers_desk);
  void let_go_of_files();
  // Returns a part for each desk that has not ended.
  std::vector<Sealing::Part> seal_slots(const std::vector<uint32_t>& slots);

  Commons& commons_;
  uint64_t id_;
  Ends ends_;
  std::shared_ptr<ChannelFile> file_;
  std::shared_ptr<Share> between_vms_;
  Claim control_;  // the pages before the pool
  Claim promised_{commons_.promised};
  uint32_t claimable_ = channel::kSlots;
  Claim descriptors_;
  Pool pool_;
  std::shared_ptr<SlotRecalls> recalls_;  // until the seal
  std::array<std::shared_ptr<CrashNotice>, 2> crash_notices_{vm(0).crash_notice, vm(1).crash_notice};
  Desks desks_;
  std::shared_ptr<const base::Descriptor> memfd_;                                  // while it takes newcomers
  std::array<Claim, 2> kept_{Claim(vm(0).descriptors), Claim(vm(1).descriptors)};  // for that and the bells
  std::weak_ptr<Barrier> clearings_;                                               // see Sealing::begin
  bool is_adopted_ = false;
  std::array<bool, 2> mapped_{};
  std::vector<Pair> waiting_;
  std::vector<Lease> leases_;  // by slot. The lowest free slot is always the next given out
  size_t unreaped_ = 0;        // connections admitted since slots were last freed
  uint32_t unused_ticks_ = 0;
  uint32_t looks_ = 0;  // for stalled rings
};

}  // namespace nearwire::agent
