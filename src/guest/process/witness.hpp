// Parent and child tell each other when they hold a socket no longer, so that it can move to rings without
// the agent's search for holders, which takes milliseconds.
//
// The child of a fork inherits one end of a socket pair, which closes when it exits or executes a program. It
// writes to that first if its sockets may live on. The child of a vfork says the same in shared memory.
//
// A parent that closes a socket which only its last child has got says so in a page that its children share.
#pragma once

#include "guest/guest.hpp"

namespace nearwire::guest {

enum class Testimony {
  kNone,     // there is no witness, or it cannot tell
  kPending,  // the child is still there
  kGone,     // it holds no socket, and has passed none on
};

// With no lock held.
bool has_witness();
void lock_and_report_spread();

// The rest need process_lock.

// Before each fork.
void share_releases();
// `child` is the parent's count of children just after that one, and `socket` an index.
void release_to_child(uint32_t child, uint32_t socket);
bool parent_has_released(uint32_t child, uint32_t socket);

// Replaces the witness of an earlier child.
void appoint_witness(Child child);
void part_from_witness(bool in_child);
// Dismisses the witness unless it is pending.
Testimony hear_witness();
// Whether the parent would believe that this process has passed nothing on.
bool is_witness();
// Whether the last child is known to hold every connection that it inherited.
bool child_holds_everything();
void report_closing();  // of an inherited connection
// This process's sockets may reach another holder, or code that the guest cannot see.
void report_spread();
// Reports a spread, and closes every descriptor that witnesses use.
void dismiss_witnesses();

}  // namespace nearwire::guest
