#pragma once

#include <array>
#include <memory>
#include <set>
#include <unordered_set>
#include <vector>

#include "agent/broker/sealing.hpp"
#include "agent/channels/lease.hpp"
#include "agent/channels/pool.hpp"
#include "agent/common/running_totals.hpp"

namespace nearwire::agent {

// The two offers of one connection, by side.
using Pair = std::array<wire::Offer, 2>;

// One channel as the agent holds it: the memory, its two parties, and the connections in its slots.
class HeldChannel {
 public:
  struct End {
    Party* party;
    uint32_t lane;

    auto operator<=>(const End&) const = default;
  };
  using Ends = std::array<End, 2>;

  // What all the channels of a host have in common.
  struct Commons {
    asio::io_context& loop;
    RunningTotals& totals;
    LeaseSigner signer;
    Errands file_errands;  // for ChannelFile's calls, which either of two VMs can hold up
    const to_local::Line& local;
    Sealing sealing{loop, local, file_errands};
    Clock::time_point network_changed{};                  // the host's
    std::unordered_set<uint64_t> with_new_connections{};  // channels, until Probing has seen to them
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

  // `grant` or `adopt` must follow.
  HeldChannel(Commons& commons, uint64_t id, const Ends& ends, std::shared_ptr<ChannelFile> file,
              const Funding& funding);

  // For a new channel. Sends both sides its memfd and the bells, which are by side.
  void grant(base::Descriptor memfd, std::array<base::Descriptor, 2> bells, Pool::Floor floor);
  // For one that an earlier agent made. It gives out no slot until `note_mapped` has come from both sides.
  void adopt();

  [[nodiscard]] uint64_t id() const { return id_; }
  [[nodiscard]] const Ends& ends() const { return ends_; }
  [[nodiscard]] Vm& vm(int side) const { return ends_[side].party->vm; }
  [[nodiscard]] bool is_enabled() const { return mapped_[0] && mapped_[1]; }
  [[nodiscard]] const Share& between_vms() const { return *between_vms_; }
  Pool& pool() { return pool_; }

  // Whether one more connection fits. Now and then it frees the slots that both ends have left.
  bool make_room();
  // Gives the pair a slot, at once or when both sides have mapped the channel. `make_room` must agree.
  void admit(const Pair& pair);
  // That side has mapped the channel, or has called this agent and still has it.
  void note_mapped(int side);
  // A guest has sealed a slot in which `side` has bytes unread.
  void note_unread(uint32_t slot, int side);
  void widen(const wire::Widen& message);
  // Grants up to `blocks` in all, as far as both sides have mapped, and has them map further ahead.
  void grow_to(uint32_t blocks, int payer);

  // Seals every ring at once, and starts the rest (sealing.hpp). Returns the pairs that never got their slot.
  std::vector<Pair> seal();

  // Seals the rings of connections that the network does not carry. True if the channel's own seal should
  // wait, since writers have been told to put a byte of what is unread in flight
  // (guest/socket/keepalive.hpp).
  bool cut_off(const std::vector<uint32_t>& slots);
  // Tells a side with keepalive if the other has unread bytes, and has read none since the last call.
  void report_stalls();
  // Counts the calls in a row at which the channel has carried no connection.
  uint32_t tick_unused();
  // Frees the pages that the channel should not have, if there are any.
  void audit();

  [[nodiscard]] const std::vector<Lease>& leases() const { return leases_; }
  [[nodiscard]] SlotEnd end_of(uint32_t slot, int side) const;
  [[nodiscard]] bool carries_any_of(const std::set<uint16_t>& ports) const;
  [[nodiscard]] bool has_unread(int side) const;
  [[nodiscard]] bool is_left_by(int side) const;
  [[nodiscard]] int64_t charged_bytes() const { return control_.amount() + pool_.bytes(); }
  [[nodiscard]] const std::shared_ptr<ChannelFile>& file() const { return file_; }

 private:
  [[nodiscard]] channel::Channel& memory() const { return file_->memory(); }
  [[nodiscard]] std::vector<uint32_t> live_slots() const;
  void add_lease(const Lease& lease);
  // The bytes that so many slots in all would add to what the channel has paid for.
  [[nodiscard]] int64_t cost_of_slots(size_t slots) const;
  [[nodiscard]] bool may_have_slots(size_t slots) const;
  void attach(const Pair& pair);
  // Makes the sockets of `side` reset on close, in those of the slots whose sealed rings have unread bytes.
  void see_to_unread(int side, const std::vector<uint32_t>& slots);
  [[nodiscard]] bool has_room_for_errand() const;
  void tell_of_stall(int writer, uint32_t notices);
  void settle_adopted_slots(int side);

  Commons& commons_;
  uint64_t id_;
  Ends ends_;
  std::shared_ptr<ChannelFile> file_;
  std::shared_ptr<Share> between_vms_;
  Claim control_;  // the pages before the pool
  Claim descriptors_;
  Pool pool_;
  std::array<bool, 2> mapped_{};
  std::vector<Pair> waiting_;
  std::vector<Lease> leases_;  // by slot. The lowest free slot is always the next given out
  size_t unreaped_ = 0;        // connections admitted since slots were last freed
  uint32_t unused_ticks_ = 0;
  bool awaits_resends_ = false;
  std::array<uint32_t, 2> progress_{};  // by side: the sum of its positions in the rings that it reads
};

}  // namespace nearwire::agent
