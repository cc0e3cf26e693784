// Threads and processes. This is the one place that tells what kind of child a fork, vfork, clone or clone3
// makes.
//
// The call itself is made in the stub, between two visits here. So no frame of Nearwire's lives across it: a
// child may start on a stack of its own, or overwrite its parent's. Signals that have handlers are blocked
// from the first visit to the second.
#pragma once

#include "front/entry/frame.hpp"

namespace nearwire::front {

// While the process has one thread. From then on the guest knows whether it has more, and each has a spare
// stack for the guest, since its own may be a small coroutine's. False if there is no memory.
bool start_following_threads();

// Short reads and writes take little stack, and stay on the program's, where profilers find their callers.
// From now on they leave it too, as goroutines need.
void expect_tiny_stacks();

// Returns kElsewhere, or kRestart, kPass or an error if there is to be no second visit.
long before_child(Frame& frame, Thread& thread);

}  // namespace nearwire::front
