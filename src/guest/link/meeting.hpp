// How a process comes by a channel with the process that a ticket names (wire::Meet).
//
// A desk and a claim each cost what dozens of messages save, and a process that seldom runs finds all of a
// channel cold. That matters where such processes are many. So until the agent lets it in
// (agent/local/intake.hpp), a process seeks no slot unless it is busy.
#pragma once

#include <cstdint>

namespace nearwire::guest {

// For the traffic of any connection, in calls or what stands for them.
void count_towards_busy(uint64_t points);
bool is_too_quiet();

// The rest need process_lock.

// For each connection to a process with which there is no room. True from the second on, and once a second
// for a second connection to its VM, whose workers may be many.
bool note_stranger(uint64_t name, uint64_t netns);
// Does nothing if it has asked lately.
void ask_to_meet(uint64_t name, uint64_t netns, uint8_t lane, bool may_be_itself);
// The lane of the desk for a socket of that lane (bell_set.hpp). The first that is met shares lane 0's.
uint8_t desk_lane_for(uint32_t lane);

// Before a change of the process's rights, after which it has no family. It ends the rings of any channel
// that it shares with siblings. True if the session must end.
bool leave_family();
// In the child of a fork.
void forget_family();

// Whether the process has stopped asking for anybody in that VM for a while, having had no answer.
bool is_answer_slow(uint64_t netns);
// The process has got a desk or a bell in a channel with that VM.
void note_answer_from(uint64_t netns);
void note_met(uint64_t name);
// The agent makes no channel with that process for now.
void note_declined(uint64_t name);
bool was_declined(uint64_t name);

// At the end of a session, and when a VM arrives.
void forget_strangers();

}  // namespace nearwire::guest
