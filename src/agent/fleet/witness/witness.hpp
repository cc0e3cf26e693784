// The witness is a small process beside the worker. When a VM's process ends, it sends that VM's resets: see
// resets.hpp. It waits for nothing of the worker's, so it acts while that is frozen, stalled or starved.
//
// It reads all of the worker's orders before it acts, and stops watching when the worker ends. So it never
// takes a process for a VM's once any worker has confirmed that VM's departure or removal.
#pragma once

#include <functional>

#include "agent/fleet/directory.hpp"

namespace nearwire::fleet::witness {

// Tells the channels of the VM in that namespace of its crash. Returns the cookies of the partners' sockets
// whose peers have vanished, by namespace. Namespaces are named by their inodes here.
using WarnPartners = std::function<std::map<ino_t, std::set<uint64_t>>(ino_t dead)>;

// Call it once, before there are other threads. Without it, the calls below do nothing.
void start(const WarnPartners& warn);

// A namespace is named by its cookie, and has one watch. A VM with no anchor counts only as a partner. None
// of these waits, and one thread at a time may call.
void watch(uint64_t cookie, int netns, const Resident& vm);
void forget(uint64_t cookie);

}  // namespace nearwire::fleet::witness
