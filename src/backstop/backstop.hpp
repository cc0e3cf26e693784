// The kernel's hook that catches reads and writes which go round the guest. There is one for the machine. It
// is pinned in the BPF file system, so it needs no process and outlives the agent.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>

namespace nearwire::backstop {

// Needs no privilege.
bool is_attached();

// Attaches this release's programs. Another release's are replaced, with no moment at which neither is there.
// Throws, with the reason, in a container or if the kernel refuses, and then nothing has changed.
void attach();

// Sockets that are still on rings lose their guard.
void detach();

// Whether it is attached, and what it has counted since.
nlohmann::json status();

// Gives a VM a quota of its own, if the hook is attached.
void open_account(uint64_t netns_cookie);

}  // namespace nearwire::backstop
