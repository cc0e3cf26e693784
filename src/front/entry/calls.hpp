// What becomes of each system call whose instruction has been redirected.
#pragma once

#include "front/common/sites.hpp"
#include "front/entry/frame.hpp"

namespace nearwire::front {

// Once, while the process has one thread, and before any code is redirected. False if there is no memory.
bool start_catching_calls();

// For good: every call goes to the kernel untouched, and nothing here reads a thread's record again.
void stand_aside(bool filters_all_threads = false);
// In the child of a fork, whose parent may have had a thread in the middle of that.
void forget_standing_aside();

// The entry that a call with this number needs, apart from what only the loader wants.
Entry common_entry_for(long number);
Entry common_entry_for(Code code, const Site& site);

// The slow path, apart from what only the loader does. Returns a result, kRestart, kPass or kElsewhere.
long handle_common_call(Frame& frame, Thread& thread);

// The library and the loader each define the rest.

Entry entry_for(long number);
long handle_call(Frame& frame, Thread& thread);

// Makes `thread` what `this_thread` gives in the calling thread.
void become(Thread& thread);

// Whether `this_thread` can be made to work in a new thread with this base for FS. 0 is its creator's.
bool can_follow_thread(long storage);

}  // namespace nearwire::front
