// How a connection's two ends take a slot by themselves. tests/model/claim.pml is a model of this.
//
// The acceptor claims a free slot, prepares it and opens it under its token, which both ends have from the
// kernel (wire/ticket.h). The dialler joins the open slot that has that token. Nobody frees a slot: it is
// free once both have vacated it. A dead process never does, so its slots are never claimed again.
#pragma once

#include <algorithm>

#include "protocol/channel/host.hpp"

namespace nearwire::channel {

inline constexpr uint32_t kNoSlot = ~0U;

inline bool is_borrowed(const Channel& channel, uint32_t slot) {
  return (channel.end(slot, 0).is_borrowed.load() | channel.end(slot, 1).is_borrowed.load()) != 0;
}

// The two desks of a connection, as one of its ends sees them.
struct Desks {
  uint32_t own = 0;
  uint32_t peers = 0;

  [[nodiscard]] uint64_t in_cell(uint32_t side) const {
    return Cell::of_desk(side, own) | Cell::of_desk(1 - side, peers);
  }
};

// The side must not touch the slot again. To repeat this does no harm.
inline void vacate(Channel& channel, uint32_t slot, uint32_t side) {
  Atomic<uint64_t>& cell = channel.cell(slot);
  if (Cell{cell.load()}.has(side)) cell.fetch_and(~(Cell::presence(side) | Cell::kOpen));
}

// Takes the lowest free slot that `is_usable(slot)` accepts, and clears it. `open_slot` or `vacate` follows.
template <typename IsUsable>
uint32_t claim_slot(const View& view, uint32_t side, uint64_t token, Desks desks, IsUsable is_usable) {
  Channel& channel = *view.channel;
  const uint64_t taken = Cell::of_token(token) | Cell::presence(side) | desks.in_cell(side);
  const uint32_t allowed = kSlots - std::min(channel.slots_withheld.load(), kSlots);
  for (uint32_t slot = 0; slot < allowed; ++slot) {
    const Cell found{channel.cell(slot).load()};
    if (!found.is_free() || !is_usable(slot) || !channel.cell(slot).replace(found.word, taken)) continue;
    // The agent counts itself in before it looks whether an end has left.
    if (!is_borrowed(channel, slot)) return reset_slot(view, slot), slot;
    vacate(channel, slot, side);
  }
  return kNoSlot;
}

// False if the channel is closed. The agent may have sealed the slot before it was cleared.
inline bool open_slot(Channel& channel, uint32_t slot) {
  if (channel.is_closed()) return false;
  channel.cell(slot).fetch_or(Cell::kOpen);
  return true;
}

inline uint64_t open_cell(uint32_t diallers_side, uint64_t token) {
  return Cell::of_token(token) | Cell::kOpen | Cell::presence(1 - diallers_side);
}

inline uint32_t find_open_slot(const Channel& channel, uint32_t side, uint64_t token) {
  for (uint32_t slot = 0; slot < kSlots; ++slot) {
    const uint64_t word = channel.cell(slot).load();
    if ((word & ~Cell::kBothDesks) == open_cell(side, token)) return slot;
    if (word == 0) break;
  }
  return kNoSlot;
}

// False if the acceptor has left meanwhile. `awaited` is the dialler's desk that was found in the cell.
inline bool join_slot(Channel& channel, uint32_t slot, uint32_t side, uint64_t token, Desks desks = {},
                      uint32_t awaited = 0) {
  const uint64_t open = open_cell(side, token);
  const uint64_t found = open | Desks{awaited, desks.peers}.in_cell(side);
  if (!channel.cell(slot).replace(found, (open & ~Cell::kOpen) | Cell::presence(side) | desks.in_cell(side)))
    return false;
  channel.joins.fetch_add(1);
  return true;
}

}  // namespace nearwire::channel
