#pragma once

namespace nearwire::chaos {

// Returns in a descendant that has a PID namespace of its own, with its /proc. The caller passes on SIGINT
// and SIGTERM, and exits as that descendant does. It must have one thread.
//
// CRIU gives each thread its old id, which any other program of a busy machine could take after the dump.
void continue_with_own_process_ids();

}  // namespace nearwire::chaos
