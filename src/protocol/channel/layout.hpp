// The memory that two processes share, or two families of them: a channel. It is one memfd, made by the
// agent, and carries up to kSlots connections between its two sides. Each connection has a slot of two rings,
// one a direction. Rings own no memory: a write takes chunks from the channel's pool and the read gives them
// back, so memory follows the bytes in flight and not the number of connections. Each process of a side has a
// desk, or one for each of its lanes. All-zero memory is a valid, empty channel.
//
// The other side may write anything here at any time. Whoever reads an index reads it once and checks it.
#pragma once

#include <cstddef>
#include <cstdint>

#include "protocol/channel/atomic.hpp"
#include "protocol/channel/end.hpp"

namespace nearwire::channel {

// Raising this ends every running program's rings at the upgrade. Use Channel::features wherever that serves.
inline constexpr uint32_t kLayoutVersion = 8;

// A channel's memfd has a name that starts with this. The agent chooses the rest.
inline constexpr char kMemfdPrefix[] = "nearwire-channel";

inline constexpr uint32_t kReadyWords = 7;  // what fits in a cache line beside Doorbell::wanted
inline constexpr uint32_t kSlots = kReadyWords * 64;
inline constexpr uint32_t kDesks = 64;  // of each side. None is given out twice

inline constexpr uint32_t kChunkBytes = 512;                            // the unit a write takes
inline constexpr uint32_t kChunksPerBlock = 64;                         // one word of the free map
inline constexpr uint32_t kBlockBytes = kChunkBytes * kChunksPerBlock;  // the unit the agent grants
inline constexpr uint32_t kBlocks = 256;
inline constexpr uint32_t kChunks = kBlocks * kChunksPerBlock;

// A position in a ring counts the bytes before it, modulo 2^31.
inline constexpr uint32_t kPositionMask = 0x7fff'ffff;

inline uint32_t distance(uint32_t from, uint32_t to) {
  return (to - from) & kPositionMask;
}

// The word that decides: a write counts when a compare-and-swap changes it.
struct Tail {
  static constexpr int kNewestShift = 32;
  static constexpr int kRunShift = 46;
  static constexpr int kReservedShift = 57;  // of five unused bits
  static constexpr uint64_t kNewestMask = uint64_t{kChunks - 1} << kNewestShift;
  // The number of the run, which changes each time that the reader arms the ring.
  static constexpr uint64_t kRunMask = uint64_t{0x7ff} << kRunShift;
  static constexpr uint64_t kArmed = uint64_t{1} << 62;   // the reader takes ring bytes
  static constexpr uint64_t kSealed = uint64_t{1} << 63;  // no write ever counts again

  uint64_t word;

  // The position after the last byte written.
  [[nodiscard]] uint32_t written() const { return word & kPositionMask; }
  // The first chunk of the last record written.
  [[nodiscard]] uint32_t newest() const { return (word & kNewestMask) >> kNewestShift; }
  [[nodiscard]] bool sealed() const { return (word & kSealed) != 0; }
  [[nodiscard]] bool open() const { return word >> 62 == kArmed >> 62; }
};

// Starts each record: the bytes of one write, or a part of them, in consecutive chunks of one block.
struct RecordHeader {
  uint16_t length;    // of the bytes that follow
  uint16_t previous;  // writer: first chunk of the record before it in the same ring
  uint16_t next;      // reader: first chunk of the record after it, once it has seen one
  uint16_t unused;
};

// One direction of one connection. Counts of TCP bytes are modulo 2^32, which is more than TCP ever holds.
struct Ring {
  // In `consumed`: the unread bytes are being recalled, and are not to be read here (recall.hpp).
  static constexpr uint32_t kFrozen = kPositionMask + 1;
  // In `sleeping`: set instead of clearing the word once the ring is sealed. It stops a sleeper that is on
  // its way into the kernel, and leaves the sleeper's request standing for anyone else who can wake it.
  static constexpr uint32_t kNudged = uint32_t{1} << 31;

  Atomic<uint64_t> tail;       // a Tail
  Atomic<uint64_t> stamp;      // writer: the time-stamp counter at the last write that found the ring empty
  Atomic<uint32_t> tcp_taken;  // reader: "I have taken this many bytes from TCP", set before arming
  Atomic<uint32_t> tcp_sent;   // writer: 1 + bytes given to TCP, calls under way included; 0 if unknown
  Atomic<uint32_t> consumed;   // reader: the position of the next byte to read. Moves by compare-and-swap
  Atomic<uint32_t> sleeping;   // a futex. The reader makes it other than 0; whoever clears it wakes all on it
};

// These four believe the shared words, which can mislead only about this one connection.

inline uint32_t unread_in(const Ring& ring) {
  const uint32_t consumed = ring.consumed.load();  // first, so that it cannot have passed the tail
  return distance(consumed, Tail{ring.tail.load()}.written());
}

inline bool has_unread(const Ring& ring) {
  return unread_in(ring) != 0;
}

inline bool is_frozen(const Ring& ring) {
  return (ring.consumed.load() & Ring::kFrozen) != 0;
}

// The ring is armed, and its direction has nothing on TCP.
inline bool is_running(const Ring& ring) {
  const uint32_t sent = ring.tcp_sent.load();
  return Tail{ring.tail.load()}.open() && sent != 0 && sent == ring.tcp_taken.load() + 1;
}

// ring[side] is the one that `side` reads. Both are in one cache line, as a reply follows a request.
struct alignas(64) Slot {
  Ring ring[2];
};

// Who has a slot, in a channel whose guests take slots by themselves (claim.hpp). It is 0 until its first
// claim, and for good in any other channel, which has only the first desks.
struct Cell {
  static constexpr int kDeskBits = 6;
  static constexpr uint64_t kBothDesks = kDesks * kDesks - 1;
  static constexpr uint64_t kOpen = uint64_t{4} << 2 * kDeskBits;  // the dialler may join

  static constexpr uint64_t of_token(uint64_t token) { return token * 2 * kOpen; }
  static constexpr uint64_t of_desk(uint32_t side, uint64_t desk) { return desk << side * kDeskBits; }
  static constexpr uint64_t presence(uint32_t side) { return uint64_t{1} << (2 * kDeskBits + side); }

  uint64_t word;

  // It stays when that side leaves. While the cell is open, the dialler may yet choose another of its own.
  [[nodiscard]] uint32_t desk(uint32_t side) const { return (word >> side * kDeskBits) % kDesks; }
  [[nodiscard]] bool has(uint32_t side) const { return (word & presence(side)) != 0; }
  [[nodiscard]] bool is_open() const { return (word & kOpen) != 0; }
  [[nodiscard]] bool is_free() const { return !has(0) && !has(1); }
};

// How one desk learns which of its rings have news, by reading a single cache line.
struct alignas(64) Doorbell {
  Atomic<uint64_t> wanted;              // a sleeper sets it, and a writer rings the desk's bell (waking.hpp)
  Atomic<uint64_t> ready[kReadyWords];  // a bit a slot. Writers set, the reader clears
};

// What is known of a desk's process, away from the data path.
struct Desk {
  // Agent, before it seals the desk's slots: the kernel shows the process dead, so what it has not read it
  // never will. One that has become another program counts too, but is found out only during the seal.
  static constexpr uint32_t kDied = 1;
  // Agent: the channel goes on without the desk, and nothing is left to do for it.
  static constexpr uint32_t kCleared = 2;

  Atomic<uint32_t> state;
  // Its process holds a POSIX lock on its bell. At a death the kernel drops that before it closes any socket.
  Atomic<uint32_t> has_locked_bell;
  Atomic<uint64_t> known;  // guest: a bit for each desk of the other side whose bell it has

  [[nodiscard]] bool has_died() const { return (state.load() & kDied) != 0; }
};

// The agent's note for its successor. The memfd's name says the same of each side's first desk.
struct Occupant {
  uint64_t name;
  int32_t pid;
  uint32_t lane;
  uint64_t proof;
};

struct Header {
  // Agent: every ring is sealed, and no slot is given out again. The memory may be parted from then on. So
  // each ring that has unread bytes and a living writer is frozen first.
  static constexpr uint32_t kSealed = 1;
  // Agent: set until both sides have mapped the channel, and so before it gives out any slot. No successor
  // adopts such a channel. A guest may still meet one in a dead agent's Grant, where it carries nothing.
  static constexpr uint32_t kDisabled = 8;
  // Agent, before it resets any connection for that: a side's VM has crashed, so its death is no clean end.
  static constexpr uint32_t kCrashed = 16;

  uint32_t layout_version;
  Atomic<uint32_t> state;
  Atomic<uint32_t> block_limit;  // agent: no block at or past this one is granted
  Atomic<uint32_t> blocks_used;  // guests raise it past the highest block they took; the agent resets it
  Atomic<uint32_t> starved;      // a guest that finds no chunk sets it and sends Grow; the agent clears it
  Atomic<uint32_t> mapped_blocks[2];  // each side: how many blocks all its desks have mapped
  Atomic<uint32_t> blocks_wanted;     // agent: how many it last meant the pool to have
};

// How much of the pool a guest maps, so that the pool can double twice before it must map more.
inline constexpr uint32_t blocks_to_map(uint32_t blocks_wanted) {
  return blocks_wanted < kBlocks / 4 ? 4 * blocks_wanted : kBlocks;
}

// How badly the pool needs to grow, and how badly it must before the agent wants to hear of it.
struct Demand {
  Atomic<uint32_t> shortages;  // writers add to it when the pool is nearly empty; the agent resets it
  Atomic<uint32_t> price;      // agent: the count at which a writer sends Grow. It rises with use
  // The blocks that would have held the largest recent burst, if large. Writers raise it, and the agent lets
  // it fade. It is not in Grow, because a burst is often over before the agent has read the Grow from its
  // first write.
  Atomic<uint32_t> burst_blocks;
};

// What the agent has granted of the pool, for its successor. A guest takes only a hint from `unfinished`.
struct Grants {
  Atomic<uint64_t> blocks[kBlocks / 64];  // a bit a block
  Atomic<uint32_t> is_seed;               // only the first page of block 0 is granted
  // No successor adopts the channel unless this is 0. The agent sets kEnding as it begins to seal, and adds
  // kFreeing while it frees pages: a killed thread finishes that call, however long it is held up.
  Atomic<uint32_t> unfinished;

  static constexpr uint32_t kEnding = 1;
  static constexpr uint32_t kFreeing = 2;
};

// A message touches the header, the free map's first words, a doorbell and a slot. The first two share a
// cache line, and a channel of a few connections has all that it uses, apart from the pool, in its first
// page.
struct Channel {
  static constexpr uint32_t kEarlySlots = 8;
  static constexpr uint32_t kEarlyCells = 12;
  static constexpr uint32_t kEarlyDesks = 4;

  Header header;
  // A bit a chunk, set while it is free. A block that the agent has not granted is all zero.
  Atomic<uint64_t> free_chunks[kBlocks];
  // Each side: what it can do beyond this layout's first release, set before it sends Mapped. A spare bit or
  // word of this layout gets a meaning only between sides that both have that feature. Unknown features are
  // ignored.
  uint32_t features[2];
  // Between two kernels: that side's bell has been rung for a futex sleeper, and it has yet to look at them
  // all.
  Atomic<uint32_t> is_relay_due[2];
  Atomic<uint32_t> later_desk_count[2];  // agent: how many each side has had beyond its first
  Doorbell doorbell[2 * kEarlyDesks];    // by desk, and then by side
  Demand demand;
  Atomic<uint32_t> slots_withheld;  // agent: so many of the last may not be claimed, for the budget's sake
  Grants grants;
  Atomic<uint32_t> joins;  // diallers add to it, and the agent takes it for its totals
  // Agent: it adds to this when the network may no longer carry a connection (guest/socket/passage.hpp).
  Atomic<uint32_t> network_changes;
  Desk first_desks[2];
  Atomic<uint64_t> early_cells[kEarlyCells];
  End early_ends[kEarlySlots][2];
  Slot slots[kSlots];
  End later_ends[kSlots - kEarlySlots][2];
  Atomic<uint64_t> later_cells[kSlots - kEarlyCells];
  Doorbell later_doorbells[kDesks - kEarlyDesks][2];
  Desk later_desks[kDesks - 1][2];
  Occupant later_occupants[kDesks - 1][2];
  alignas(4096) unsigned char pool[kChunks][kChunkBytes];

  // No slot may be claimed any more. The agent then seals every one that ever was.
  [[nodiscard]] bool is_closed() const { return (grants.unfinished.load() & Grants::kEnding) != 0; }

  [[nodiscard]] Doorbell& doorbell_of(uint32_t side, uint32_t desk) {
    return desk < kEarlyDesks ? doorbell[2 * desk + side] : later_doorbells[desk - kEarlyDesks][side];
  }
  [[nodiscard]] Desk& desk(uint32_t side, uint32_t desk = 0) {
    return desk == 0 ? first_desks[side] : later_desks[desk - 1][side];
  }
  [[nodiscard]] uint32_t desk_in(uint32_t slot, uint32_t side) const {
    return Cell{cell(slot).load()}.desk(side);
  }
  [[nodiscard]] Atomic<uint64_t>& cell(uint32_t slot) {
    return slot < kEarlyCells ? early_cells[slot] : later_cells[slot - kEarlyCells];
  }
  [[nodiscard]] const Atomic<uint64_t>& cell(uint32_t slot) const {
    return const_cast<Channel*>(this)->cell(slot);
  }
  [[nodiscard]] End& end(uint32_t slot, uint32_t side) {
    return slot < kEarlySlots ? early_ends[slot][side] : later_ends[slot - kEarlySlots][side];
  }
  [[nodiscard]] const End& end(uint32_t slot, uint32_t side) const {
    return const_cast<Channel*>(this)->end(slot, side);
  }
};

static_assert(sizeof(Slot) == 64 && sizeof(Doorbell) == 64 && sizeof(End) == 48 &&
              kDesks == 1 << Cell::kDeskBits);
static_assert(offsetof(Channel, slots) + Channel::kEarlySlots * sizeof(Slot) <= 4096);
static_assert(Tail::kNewestMask >> Tail::kRunShift == 0 && Tail::kRunMask >> Tail::kReservedShift == 0);

}  // namespace nearwire::channel
