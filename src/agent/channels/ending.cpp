#include "agent/channels/ending.hpp"

#include <span>

#include "agent/channels/waking.hpp"
#include "protocol/channel/host.hpp"
#include "protocol/channel/recall.hpp"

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

}  // namespace

void seal_slot(channel::Channel& memory, uint32_t slot) {
  for (channel::Ring& ring : memory.slots[slot].ring) channel::seal(ring);
  for (const uint32_t side : {0U, 1U}) channel::bar_runs(memory.end(slot, side));
}

// A recall that is late will send its bytes from the writer's copy of the memory, if that has been parted. So
// their reader must leave them. Nor can it see that run end, so a later reset must not stand for a death.
void finish_seal(channel::Channel& memory, uint32_t slots) {
  const uint32_t state = memory.header.state.load();
  for (uint32_t slot = 0; slot < slots && (state & Header::kSealed) == 0; ++slot) {
    for (const int side : {0, 1}) {
      channel::End& writer = memory.end(slot, side);
      channel::Ring& ring = memory.slots[slot].ring[1 - side];
      const bool has_died = (state & Header::died(side)) != 0;
      if (writer.run() == Run::kNone || (has_died && strand(writer))) continue;
      if (channel::has_unread(ring)) channel::freeze(ring);
      if (has_died) writer.hold.store(channel::Hold::kLeft);
    }
  }
  memory.header.state.fetch_or(Header::kSealed);
  for (channel::Slot& slot : std::span(memory.slots, slots)) {
    for (channel::Ring& ring : slot.ring) wake_sleepers(ring.sleeping);
  }
}

}  // namespace nearwire::agent
