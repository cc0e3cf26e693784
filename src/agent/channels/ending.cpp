#include "agent/channels/ending.hpp"

#include <span>

#include "agent/channels/waking.hpp"
#include "protocol/channel/host.hpp"
#include "protocol/channel/recall.hpp"
#include "protocol/channel/waking.hpp"

namespace nearwire::agent {
namespace {

using channel::Header;
using channel::Run;

// False if an errand has the run.
bool strand(channel::End& writer) {
  const channel::RunWord found{writer.run_word.load()};
  return found.run() != Run::kNone && found.run() != Run::kAgentRecalls &&
         writer.run_word.replace(found.word, found.then(Run::kStranded));
}

// A recall that is late will send its bytes from the writer's copy of the memory, if that has been parted. So
// their reader must leave them. Nor can it see that run end, so a later reset must not stand for a death.
//
// At the end of one desk, another that has died is left to its own, which first looks for its heirs.
void settle_runs(channel::Channel& memory, uint32_t slot, const channel::Desk* ending = nullptr) {
  for (const int side : {0, 1}) {
    channel::End& writer = memory.end(slot, side);
    if (writer.run() == Run::kNone) continue;
    channel::Ring& ring = memory.slots[slot].ring[1 - side];
    const channel::Desk& desk = memory.desk(side, memory.desk_in(slot, side));
    const bool has_died = desk.has_died();
    if (has_died && ((ending != nullptr && ending != &desk) || strand(writer))) continue;
    if (channel::has_unread(ring)) channel::freeze(ring);
    if (has_died) writer.hold.store(channel::Hold::kLeft);
  }
}

bool is_sealed(const channel::Channel& memory) {
  return (memory.header.state.load() & Header::kSealed) != 0;
}

}  // namespace

void seal_slot(channel::Channel& memory, uint32_t slot) {
  for (channel::Ring& ring : memory.slots[slot].ring) channel::seal(ring);
  for (const uint32_t side : {0U, 1U}) channel::bar_runs(memory.end(slot, side));
}

void finish_desk(channel::Channel& memory, channel::Desk& dead, std::span<const uint32_t> slots) {
  for (const uint32_t slot : slots) {
    if (!is_sealed(memory)) settle_runs(memory, slot, &dead);
    for (const uint32_t side : {0U, 1U}) {
      channel::Ring& ring = memory.slots[slot].ring[side];
      channel::announce(memory.doorbell_of(side, memory.desk_in(slot, side)), slot, ring);
      wake_sleepers(ring.sleeping);
    }
  }
  dead.state.fetch_or(channel::Desk::kCleared);
}

void finish_seal(channel::Channel& memory, uint32_t slots) {
  for (uint32_t slot = 0, count = is_sealed(memory) ? 0 : slots; slot < count; ++slot)
    settle_runs(memory, slot);
  memory.header.state.fetch_or(Header::kSealed);
  for (channel::Slot& slot : std::span(memory.slots, slots)) {
    for (channel::Ring& ring : slot.ring) wake_sleepers(ring.sleeping);
  }
}

}  // namespace nearwire::agent
