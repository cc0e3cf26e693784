// The per-host agent is a supervisor, which does next to nothing, and a worker that it replaces whenever it
// dies, is paused or hangs. SIGHUP replaces the worker too, with the configuration file and the program as
// they now are on disk. Rings run on through all of those. SIGTERM stops both, and leaves the rings for an
// agent that starts soon. SIGINT first sends every connection back to TCP.
#pragma once

#include "agent/daemon/settings.hpp"

namespace nearwire::agent {

// Returns when told to stop. Throws if the settings are wrong or the first worker cannot start.
void supervise(const Invocation& invocation);

// What `nearwire agent --worker` runs. Only a supervisor starts it.
[[noreturn]] void work();

}  // namespace nearwire::agent
