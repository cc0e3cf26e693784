#pragma once

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "agent/channels/pool.hpp"
#include "agent/channels/sealing.hpp"
#include "agent/pairing/session.hpp"

namespace nearwire::agent {

// The two offers of one connection, by side.
using Pair = std::array<wire::Offer, 2>;

// One channel as the agent holds it: the memfd, its two sessions, and the connections in its slots.
class HeldChannel {
 public:
  struct End {
    Session* session;
    uint32_t lane;

    auto operator<=>(const End&) const = default;
  };
  using Ends = std::array<End, 2>;

  // What a new channel takes from its payer: memory, and descriptors (the bells, until they are sent).
  static const int64_t kFirstBytes;
  static constexpr int kDescriptors = 3;

  // Makes the channel and sends both Grants. `payer` is a side. Throws if the kernel has no room.
  HeldChannel(uint64_t id, const Ends& ends, int payer,
              const std::array<Session::Enclosures::value_type, 2>& bells, RunningTotals& totals);

  [[nodiscard]] uint64_t id() const { return id_; }
  [[nodiscard]] const Ends& ends() const { return ends_; }
  [[nodiscard]] Vm& vm(int side) const { return ends_[side].session->vm(); }
  [[nodiscard]] bool is_enabled() const { return mapped_[0] && mapped_[1]; }
  Pool& pool() { return pool_; }
  channel::Header& header() { return memory_->header; }

  // Whether one more connection fits. Now and then it frees the slots that both ends have left.
  bool make_room();
  // Gives the pair a slot, at once or when both sides have mapped the channel. `make_room` must agree.
  void admit(const Pair& pair);
  void note_mapped(int side);
  // A guest has sealed a slot in which `side` has bytes unread.
  void note_unread(uint32_t slot, int side);

  // Ends the channel for good, and returns the pairs that never got their slot.
  std::vector<Pair> seal();

  // Probes each connection that has used its rings since the last time, if that is about `interval` ago.
  void probe(Clock::duration interval);
  // Counts the ticks for which the channel has carried no connection.
  uint32_t tick_unused();

  [[nodiscard]] bool carries_port(uint16_t port) const;
  [[nodiscard]] size_t connections() const;
  [[nodiscard]] int64_t charged_bytes() const { return control_.amount() + pool_.bytes(); }
  [[nodiscard]] int64_t resident_bytes() const;

 private:
  struct Lease {
    bool live;
    std::array<uint64_t, 2> cookies;
    std::array<uint16_t, 4> ports;  // as each end sees them
    uint32_t written_at_probe;
  };

  void attach(const Pair& pair);
  [[nodiscard]] Tenant tenant(uint32_t slot, int side) const;

  uint64_t id_;
  Ends ends_;
  RunningTotals& totals_;
  std::shared_ptr<const base::Descriptor> memfd_;
  MappedFile<channel::Channel> memory_;
  Claim control_;  // the pages before the pool
  Claim descriptors_;
  Pool pool_;
  std::array<bool, 2> mapped_{};
  std::vector<Pair> waiting_;
  std::vector<Lease> leases_;  // by slot. The lowest free slot is always the next given out
  size_t unreaped_ = 0;        // connections admitted since slots were last freed
  uint32_t unused_ticks_ = 0;
  bool was_probed_ = false;
  Clock::time_point probed_ = Clock::now();
};

}  // namespace nearwire::agent
