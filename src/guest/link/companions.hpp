// The descriptors that a thread polls beside its one ring socket, such as the pipe by which a server stops
// all its threads. Threads with the same companions let one of them do that for all (link/sleep.hpp).
#pragma once

#include <algorithm>

#include "guest/sys/deadline.hpp"

namespace nearwire::guest {

inline int64_t in_whole_milliseconds(int64_t timeout) {
  return timeout == Deadline::kNever ? timeout : timeout - timeout % kMillisecond;
}

class Companions {
 public:
  static constexpr size_t kMost = 3;

  // False if there are too many.
  bool add(int descriptor, uint16_t events) {
    if (count_ == kMost) return false;
    each_[count_++] = {descriptor, events, 0, 0};
    return true;
  }
  [[nodiscard]] bool empty() const { return count_ == 0; }

  // Whether another thread has polled the first of them too. Only speed depends on the answer.
  [[nodiscard]] bool are_common() const;

  // Notes which files the descriptors name now, since a poll goes on watching a file whose number has passed
  // to another. False unless each is a pipe or a socket: other kinds share an inode, and a signalfd is ready
  // for one thread alone.
  bool identify();
  bool operator==(const Companions& other) const {
    return std::equal(each_, each_ + count_, other.each_, other.each_ + other.count_);
  }

  struct Ready {
    bool companion;  // or the kernel has refused to poll them
    bool other;
  };
  // Sleeps in the kernel's poll on them and on `other`, for `timeout` at most.
  [[nodiscard]] Ready poll_beside(int other, int64_t timeout) const;

 private:
  struct Companion {
    int descriptor;
    uint16_t events;
    uint64_t device;
    uint64_t inode;

    bool operator==(const Companion&) const = default;
  };

  size_t count_ = 0;
  Companion each_[kMost] = {};
};

}  // namespace nearwire::guest
