// The channels that this process has mapped.
#pragma once

#include <algorithm>
#include <span>

#include "guest/link/device_bell.hpp"
#include "guest/sys/lock.hpp"
#include "guest/sys/signals.hpp"
#include "protocol/channel/claim.hpp"
#include "protocol/channel/reader.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::guest {

struct Socket;

inline constexpr uint32_t kMaxMappings = wire::kMostChannels;

// The sockets of one channel, by slot. Most channels have a few, and then touch no page of their own for
// this. It changes under process_lock, and any thread may read it.
class Tenants {
 public:
  // Before the first channel. False if there is no memory.
  bool prepare();

  [[nodiscard]] Socket* at(uint32_t slot) const { return const_cast<Tenants*>(this)->entry(slot).load(); }
  void set(uint32_t slot, Socket* socket) {
    reach_ = std::max(reach_, slot + 1);
    entry(slot).store(socket);
  }
  // In the child of a fork.
  void forget();

  template <typename Visit>
  void for_each(Visit&& visit) const {
    for (uint32_t slot = 0; slot < reach_; ++slot) {
      if (Socket* socket = at(slot)) visit(*socket);
    }
  }

 private:
  static constexpr uint32_t kEarly = 12;

  Atomic<Socket*>& entry(uint32_t slot) { return (slot < kEarly ? early_ : later_)[slot]; }

  Atomic<Socket*>* later_ = nullptr;  // never unmapped
  Atomic<Socket*> early_[kEarly];
  uint32_t reach_ = 0;  // no slot at or past this has had a socket
};

// One desk of this process in a channel. When the channel goes, private memory takes its place at the same
// address, and the next channel reuses that. So a thread may look at a slot without a lock, even a stale one.
struct alignas(64) Mapping {
  channel::Channel* shared;
  channel::View view;
  channel::Doorbell* own_doorbell;  // in `shared`
  bool in_use;
  bool joins_two_kernels;
  uint8_t desk;
  uint8_t lane;
  uint32_t side;
  uint64_t id;           // the agent's
  int bell;              // the other side rings it
  Lock their_bell_lock;  // to change `their_bells`, or to become a ringer. It is taken last of all
  Tenants sockets;
  PrivateAtomic<uint32_t>
      ringers;  // the threads that are using one of `their_bells`, which stay open meanwhile
  // By desk, or -1. Between two kernels the first is a copy of the session's socket (link/hang_up.hpp).
  int their_bells[channel::kDesks];
  uint64_t peers;  // a bit for each of those
  uint32_t naps;   // spent waiting for words that the other side can write, since `naps_since`
  int64_t naps_since;
  uint32_t onlookers;  // the sockets that have a slot in it
  uint32_t most_blocks;
  DeviceBell device_bell;  // between two kernels, in place of theirs

  // Waking an idle core takes so long that another thread would go to sleep on a lock held across it. The
  // child of a vfork has descriptors of its own, and could be killed with the lock.
  template <typename Use>
  auto with_their_bell(uint32_t their_desk, Use use) {
    if (in_vfork_child(front::this_thread())) return use(their_bells[their_desk]);
    their_bell_lock.lock();
    ringers.fetch_add(1);
    const int their_bell = their_bells[their_desk];
    their_bell_lock.unlock();
    const OnExit done([this] { ringers.fetch_sub(1); });
    return use(their_bell);
  }
  // In the child of a fork.
  void forget_ringers() {
    their_bell_lock.forget_holder();
    if (ringers.load() != 0) ringers.store(0);
  }

  [[nodiscard]] channel::Doorbell& doorbell() const { return *own_doorbell; }
  [[nodiscard]] channel::Doorbell& their_doorbell(uint32_t peers_desk) const {
    return shared->doorbell_of(1 - side, peers_desk);
  }
  [[nodiscard]] uint32_t peers_desk_in(uint32_t slot) const { return shared->desk_in(slot, 1 - side); }
  [[nodiscard]] channel::Desk& peer_in(uint32_t slot) const {
    return shared->desk(1 - side, peers_desk_in(slot));
  }
  [[nodiscard]] bool sealed() const { return (shared->header.state.load() & channel::Header::kSealed) != 0; }
  // Whether the slot's other end may have gone on in a copy of the memory, as it does after a migration.
  [[nodiscard]] bool may_be_parted(uint32_t slot) const { return sealed() && !peer_in(slot).has_died(); }
  // By the agent's word, or by the lock on its bell.
  [[nodiscard]] bool has_peer_died(uint32_t slot);
  // The same in a VM that lives on, for a peer whose socket has just been reset. It may wait a moment.
  [[nodiscard]] bool has_peer_been_killed(uint32_t slot);

  // One step of a wait that the other side could prolong. False if the channel has had its share for now.
  bool nap_within_ration();
  // After a wait of so many steps that got what it waited for. Those count for far less.
  void note_useful_naps(uint32_t count) { naps -= std::min(naps, count - count / 8); }
};

// Room for kMaxMappings, from the first channel on. It is never unmapped.
[[gnu::visibility("hidden")]] extern Mapping* mappings;
// None at or past this index has ever been used.
[[gnu::visibility("hidden")]] extern Atomic<uint32_t> mappings_reach;

inline uint32_t index_of(const Mapping& mapping) {
  return &mapping - mappings;
}

// Some of `mappings`, by index. Any thread may change it while others read it.
class MappingSet {
 public:
  // True if it was not there.
  bool add(uint32_t index) {
    return !has(index) && (words_[index / 64].fetch_or(bit(index)) & bit(index)) == 0;
  }
  void remove(uint32_t index) { words_[index / 64].fetch_and(~bit(index)); }
  [[nodiscard]] bool has(uint32_t index) const { return (words_[index / 64].load() & bit(index)) != 0; }

  [[nodiscard]] bool empty() const {
    uint64_t any = 0;
    for (uint32_t base = 0; base < mappings_reach.load(); base += 64) any |= words_[base / 64].load();
    return any == 0;
  }

  template <typename Visit>
  void for_each(Visit&& visit) const {
    for (uint32_t base = 0; base < mappings_reach.load(); base += 64) {
      for (uint64_t bits = words_[base / 64].load(); bits != 0; bits &= bits - 1) {
        visit(mappings[base + __builtin_ctzll(bits)]);
      }
    }
  }

 private:
  static uint64_t bit(uint32_t index) { return uint64_t{1} << (index % 64); }

  Atomic<uint64_t> words_[kMaxMappings / 64];
};

// Those that may carry connections.
extern MappingSet live_mappings;
// Those that have ended, and stay mapped for the sockets that still hold them.
extern MappingSet ended_mappings;
// Those that join two kernels, and on which a thread has slept for one ring. See RingSleep::relay.
extern MappingSet relayed_mappings;

// See protocol/wire/messages.hpp for what a bell is.
inline void ring_bell(int bell) {
  sys(SYS_shutdown, bell, SHUT_RD);
}

// RLIMIT_AS, which anyone may change at any time.
size_t address_space_limit();

// Whether any live mapping has a name for its other side.
bool has_met_anyone();

// The rest need process_lock.

// Takes over the three descriptors of a Grant. Null if there is no room.
Mapping* map_channel(const wire::Grant& grant, const int (&descriptors)[3], int session);
Mapping* find_mapping(uint64_t id, uint32_t side, uint32_t desk = 0);
// Takes over the bells of an Introduction. One for which there is no room leaves its desk unknown.
void introduce(const wire::Introduction& message, std::span<const int> bells);
// The live ones whose other side is in that network namespace, each after the last. Null begins and ends
// them.
Mapping* next_mapping_with(uint64_t netns, const Mapping* last);
// The living desks of the other side that the agent has introduced under that name, a bit for each.
uint64_t desks_named(const Mapping& mapping, uint64_t name);
// For the notice kGrowth. Only the start of a pool is mapped, and the agent grants no more than both sides
// have.
void map_ahead_of_growth();
// Closes the channel's bells. Its memory stays mapped for as long as any socket holds it. The folders above
// call this through `leave_channel`, once their sockets and sleepers are done with the bells.
void end_mapping(Mapping& mapping);
// In the child of a fork, which inherits no channel.
void forget_mappings();

// A socket that still reads the channel's memory keeps it mapped, even after `end_mapping`.
inline void hold(Mapping& mapping) {
  ++mapping.onlookers;
}
void let_go(Mapping& mapping);

}  // namespace nearwire::guest
