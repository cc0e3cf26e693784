// The first and the last step of a channel's end (broker/sealing.hpp), which the broker and the search for
// orphans share. Either can be repeated.
#pragma once

#include <span>

#include "protocol/channel/layout.hpp"

namespace nearwire::agent {

// Seals both rings of a slot.
void seal_slot(channel::Channel& memory, uint32_t slot);

// Settles where each unread byte of the first `slots` will be read, says so in the header, and wakes the
// futex sleepers. The rings must be sealed.
void finish_seal(channel::Channel& memory, uint32_t slots);
// The same for a dead process's slots alone, which it marks for their other ends.
void finish_desk(channel::Channel& memory, channel::Desk& dead, std::span<const uint32_t> slots);

}  // namespace nearwire::agent
