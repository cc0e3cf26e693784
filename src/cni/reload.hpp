// `podman network reload` takes the link from a running container and gives it back. Its DEL says nothing
// that a final one does not, so the plugin looks at its caller. After `podman network disconnect`, another
// command may give it back.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <functional>
#include <optional>

namespace nearwire::cni {

// For how long after its own end a link that `process` takes may come back. Nothing if it takes it for good.
std::optional<std::chrono::milliseconds> grace_of(pid_t process);

// Returns at once, and runs `act` in a new process when `process` has ended for `grace`.
void after_end_of(pid_t process, std::chrono::milliseconds grace, const std::function<void()>& act);

}  // namespace nearwire::cni
