// How a process comes by a channel with the process that a ticket names (wire::Meet).
//
// It all needs process_lock.
#pragma once

#include <cstdint>

namespace nearwire::guest {

// For each connection to a process with which there is no room. True from the second on.
bool note_stranger(uint64_t name);
// Does nothing if it has asked lately.
void ask_to_meet(uint64_t name, uint64_t netns, bool may_be_itself);

void note_met(uint64_t name);
// The agent makes no channel with that process for now.
void note_declined(uint64_t name);
bool was_declined(uint64_t name);

// At the end of a session, and when a VM arrives.
void forget_strangers();

}  // namespace nearwire::guest
