// What the witness does to a crashed VM's channels, in case the worker is frozen (channels/crash_notice.hpp).
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <set>

namespace nearwire::agent {

// Finds them among the mappings of `worker`, and sets channel::Header::kCrashed. Returns the cookies of the
// partners' sockets whose peers were killed in a run, by the inodes of their namespaces. Those peers have
// left no socket. Either side could have forged a cookie.
std::map<ino_t, std::set<uint64_t>> give_crash_notice_for(pid_t worker, ino_t dead_netns);

}  // namespace nearwire::agent
