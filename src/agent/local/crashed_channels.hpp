// What the witness does to a crashed VM's channels, in case the worker is frozen (channels/crash_notice.hpp).
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <map>
#include <set>

namespace nearwire::agent {

// Finds them among the mappings of `worker`, and sets channel::Header::kCrashed. Returns the cookies of the
// partners' sockets whose peers were killed in a run, by the inodes of their namespaces. Those peers have
// left no socket. Either side could have forged a cookie.
std::map<ino_t, std::set<uint64_t>> give_crash_notice_for(pid_t worker, ino_t dead_netns);

// For a new worker, which holds no channel of a VM that crashed before it had recovered. `vms` has the
// `--pid` of each, or 0, by its namespace. The result gives that notice for every VM that has ended or is
// missing there, among the mappings that earlier workers have left (processes/keeper.hpp). Any thread may
// call it. It is empty if there is no keeper.
std::function<void()> crash_notice_for_keepers(std::map<ino_t, pid_t> vms);

}  // namespace nearwire::agent
