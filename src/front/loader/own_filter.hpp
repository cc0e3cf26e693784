// What the loader may still ask of the kernel once the program has installed a seccomp filter. Unlike an
// inherited one, such a filter can be read as it is installed. These use little stack, and no thread's
// record.
#pragma once

#include "guest/sys/call.hpp"

namespace nearwire::front {

// Before each call that installs one.
void note_filter(const guest::Call& call);

// Both are true if the filter does not let the kernel be asked. The second overwrites 8 bytes.
bool page_can_be_read(const void* address);
bool try_to_overwrite(void* address);

// If the filter does not allow getpid, the id of the process that installed it.
long own_process_id();

}  // namespace nearwire::front
