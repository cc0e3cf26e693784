// Tells a VM's partners, through its channels, that it has crashed (channel::Header::kCrashed).
#pragma once

#include <atomic>
#include <mutex>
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
    is_given_ = true;
    for (channel::Header* header : headers_) header->state.fetch_or(channel::Header::kCrashed);
  }
  [[nodiscard]] bool is_given() const { return is_given_; }

 private:
  std::mutex mutex_;
  std::atomic<bool> is_given_ = false;
  std::unordered_set<channel::Header*> headers_;
};

}  // namespace nearwire::agent
