// The child of a vfork outlives its parent's threads, and the locks that they died with stay taken.
#pragma once

namespace nearwire::guest {

// For such a child that has waited long for a lock. If its parent is dead it ends, just as if that had died
// before the vfork.
void exit_if_orphaned();

}  // namespace nearwire::guest
