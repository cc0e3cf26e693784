#include "agent/channels/ending.hpp"

#include <span>

#include "agent/channels/waking.hpp"
#include "protocol/channel/host.hpp"
#include "protocol/channel/recall.hpp"

namespace nearwire::agent {

using channel::Header;

void seal_slot(channel::Channel& memory, uint32_t slot) {
  for (channel::Ring& ring : memory.slots[slot].ring) channel::seal(ring);
}

// A living writer whose recall is late will send its bytes from its own copy of the memory, if that has been
// parted. So their reader must leave them. Nobody will send a dead writer's.
void finish_seal(channel::Channel& memory, uint32_t slots) {
  const uint32_t state = memory.header.state.load();
  for (const int writer : {0, 1}) {
    if ((state & (Header::kSealed | Header::died(writer))) != 0) continue;
    for (uint32_t slot = 0; slot < slots; ++slot) {
      channel::Ring& ring = memory.slots[slot].ring[1 - writer];
      if (memory.end(slot, writer).run() != channel::Run::kNone && channel::has_unread(ring))
        channel::freeze(ring);
    }
  }
  memory.header.state.fetch_or(Header::kSealed);
  for (channel::Slot& slot : std::span(memory.slots, slots)) {
    for (channel::Ring& ring : slot.ring) wake_sleepers(ring.sleeping);
  }
}

}  // namespace nearwire::agent
