// How a process lets go of its host, so that CRIU can dump it. From its first session on it is "tied": it may
// have descriptors of the agent's, and locks that serve only rings. It gives them up when it acts on the
// agent's hang-up, at its next call or when the agent rouses it (protocol/wire/rousing.hpp).
//
// What is left is its own: its mailbox, its bell, and any sealed channel in which a dead peer has left it
// bytes.
#pragma once

#include "guest/sys/thread.hpp"

namespace nearwire::guest {

// After notices have been acted on, with process_lock. Does nothing while there is a session or a channel.
void detach_if_alone();

// In the handler of the agent's signal, which a relative may send too. Does nothing if the thread is at work
// in the guest.
void be_roused(Thread& thread, bool is_by_relative);

// For a signal's handler, whose stack may be small, while the thread may be asleep on its spare one.
void call_on_new_stack(void (*function)(void*));

}  // namespace nearwire::guest
