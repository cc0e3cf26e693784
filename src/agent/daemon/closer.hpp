// Closes the worker's descriptors when it ends.
//
// The kernel does that only once every thread has gone, and not even SIGKILL ends a thread that waits for a
// socket's lock or a frozen disk. One VM could then keep the doors, the sessions and the fleet's port from
// the next worker for as long as it liked. So a second, tiny process shares the worker's table of
// descriptors, and empties it when the worker's main thread dies.
#pragma once

namespace nearwire::agent {

// Call it on the main thread, before there are others. It first waits until the previous worker's descriptors
// are closed, except its taps. `shared_file` is one that the supervisor gives to every worker, and `last` is
// closed after all the others, as is standard input.
void start_closer(int shared_file, int last);

}  // namespace nearwire::agent
