// A direct call that returns after its descriptor is closed must leave that number's next socket alone.
//
// Only a sweep of all threads' notes finds such calls, so with many threads one sweep serves many closes.
// Until it comes, each new socket is held back from the direct path. A direct call on its number is then an
// old one.
#pragma once

#include "guest/sys/table.hpp"

namespace nearwire::guest {

// These need process_lock.

// After a socket's descriptor has left the table.
void note_closed_number();
// Before a descriptor enters the table, for a new file or as a duplicate.
void before_new_number(File& file, int descriptor);
void before_duplicate_number();

// For each slow call on a socket that is held back, with no lock held. Enough of them pay for the sweep.
[[gnu::cold]] void note_held_back_call();

// For a direct call of this thread's that has just returned.
bool has_lost_number(int descriptor);

}  // namespace nearwire::guest
