// Tells a VM's partners, through its channels, that it has crashed (channel::Header::kCrashed).
#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>
#include <set>
#include <unordered_set>

#include "protocol/channel/layout.hpp"

namespace nearwire::agent {

// Any thread may use it, since crash detection does not wait for the broker's.
class CrashNotice {
 public:
  void add(channel::Header& header) {
    const std::lock_guard lock(mutex_);
    headers_.insert(&header);
  }
  void remove(channel::Header& header) {
    const std::lock_guard lock(mutex_);
    headers_.erase(&header);
  }
  void give() {
    const std::lock_guard lock(mutex_);
    for (channel::Header* header : headers_) header->state.fetch_or(channel::Header::kCrashed);
  }

 private:
  std::mutex mutex_;
  std::unordered_set<channel::Header*> headers_;
};

// The same from another process, which finds the channels among the mappings of `worker`. That may be frozen.
// Returns the cookies of the partners' sockets whose peers were killed in a run, by the inodes of their
// namespaces. Those peers have left no socket. Either side could have forged a cookie.
std::map<ino_t, std::set<uint64_t>> give_crash_notice_for(pid_t worker, ino_t dead_netns);

}  // namespace nearwire::agent
