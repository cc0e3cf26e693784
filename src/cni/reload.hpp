// `podman network reload` takes the link from a running container and gives it back. Its DEL says nothing
// that a final one does not, so the plugin looks at its caller.
#pragma once

#include <sys/types.h>

#include <functional>

namespace nearwire::cni {

bool is_reloading_networks(pid_t process);

// Returns at once, and runs `act` in a new process once `process` has ended.
void after_end_of(pid_t process, const std::function<void()>& act);

}  // namespace nearwire::cni
