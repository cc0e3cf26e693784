// Keeps a worker's channels for its successor.
//
// If both processes of a channel die, only the worker still has the bytes that their heirs are owed. The
// keeper is a sleeping process that shares the worker's memory. So every mapping outlasts the worker, and
// none costs a descriptor or a message. It ends with the supervisor, or when a successor has recovered.
#pragma once

#include <vector>

#include "agent/processes/process.hpp"

namespace nearwire::agent::keeper {

// For a new worker. Each keeper holds a lock on `shared_file`, which the supervisor gives to every worker.
void find_earlier(int shared_file);
// Those that were found, until `replace_earlier`.
const std::vector<Process>& earlier();

// Starts this worker's keeper, and ends the earlier ones. The signals that the worker catches are blocked.
void replace_earlier(int shared_file);
// For a worker that leaves no channel to a successor.
void stop();

}  // namespace nearwire::agent::keeper
