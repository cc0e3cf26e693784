// Timeouts, and how a sleeping call ends.
#pragma once

#include <algorithm>

#include "guest/sys/signals.hpp"

namespace nearwire::guest {

// Notes the kernel's time and the guest's together. Once in each program, before `time_since`.
void start_clock();
// At least this many nanoseconds have passed since `ticks_now` gave `ticks`. Once the program is a few
// milliseconds old, this is right to two parts in a thousand, and makes about one system call a second. Time
// from before a restore on another machine does not count.
int64_t time_since(uint64_t ticks);
// What `ticks_now` gave so long ago, or a little more.
uint64_t ticks_ago(int64_t nanoseconds);

// The entry notes the bare counter. A reading that lies ahead was another machine's.
inline uint64_t start_of_direct_wait(const Thread& thread) {
  const uint64_t began = from_counter(thread.direct_wait_began);
  return began < ticks_now() + Clock::kSlack ? began : 0;
}

// The inverse of `rough_now`.
constexpr uint64_t to_ticks(int64_t nanoseconds) {
  return nanoseconds / 3 * 8;
}

// A timeout that the program asked for. It starts when it is first consulted, and never ends early.
class Deadline {
 public:
  static constexpr int64_t kNever = INT64_MAX;

  // `start` is `ticks_now` at the call's start, if it has been waiting already.
  explicit Deadline(int64_t timeout, uint64_t start = 0) : timeout_(timeout), start_(start) {}

  // Saturates at kNever.
  static int64_t duration(int64_t seconds, int64_t nanoseconds) {
    return seconds > (kNever / kSecond) / 2 ? kNever : seconds * kSecond + nanoseconds;
  }
  // From the argument of poll or epoll_wait.
  static int64_t milliseconds(long argument) {
    const int count = static_cast<int>(argument);
    return count < 0 ? kNever : count * kMillisecond;
  }

  [[nodiscard]] bool is_immediate() const { return timeout_ == 0; }
  [[nodiscard]] bool is_never() const { return timeout_ == kNever; }
  [[nodiscard]] bool has_started() const { return start_ != 0; }

  int64_t remaining() {
    if (is_immediate() || is_never()) return timeout_;
    if (has_started()) return timeout_ - std::min(timeout_, time_since(start_));
    front::this_thread().wait_began = start_ = ticks_now();
    return timeout_;
  }

  // The kernel has slept for all that remained.
  void expire() { timeout_ = 0; }

 private:
  int64_t timeout_;
  uint64_t start_;
};

// The program's timeout, where null means none. Returns -errno if it is bad.
inline int64_t read_timeout(const timespec* given) {
  timespec timeout{};
  if (given == nullptr) return Deadline::kNever;
  if (!copy(&timeout, given, sizeof timeout)) return -EFAULT;
  if (timeout.tv_sec < 0 || timeout.tv_nsec < 0 || timeout.tv_nsec >= kSecond) return -EINVAL;
  return Deadline::duration(timeout.tv_sec, timeout.tv_nsec);
}

// Shortens a timeout so that it ends by `look_again_at`, which is a time of `rough_now` or kNever.
inline int64_t until_next_look(int64_t timeout, int64_t look_again_at) {
  return look_again_at == Deadline::kNever ? timeout
                                           : std::clamp<int64_t>(look_again_at - rough_now(), 0, timeout);
}

// A timeout as the argument of a system call, which is null if there is none.
class TimeLimit {
 public:
  explicit TimeLimit(int64_t timeout)
      : limit_(to_timespec(timeout)), is_never_(timeout == Deadline::kNever) {}
  timespec* argument() { return is_never_ ? nullptr : &limit_; }

 private:
  timespec limit_;
  bool is_never_;
};

// A timeout as the argument of epoll_wait, rounded up.
inline int to_milliseconds(int64_t timeout) {
  if (timeout == Deadline::kNever) return -1;
  return static_cast<int>(std::min<int64_t>((timeout + kMillisecond - 1) / kMillisecond, INT32_MAX));
}

inline bool signal_is_held() {
  return front::this_thread().held != 0;
}

// The result of a blocking socket call that a held signal has ended before any byte moved.
inline long interrupted(const Deadline& deadline) {
  return front::this_thread().must_not_restart || !deadline.is_never() ? -EINTR : kRestart;
}

// Which goes first, where a call that has waited finds both its news and a held signal. In the kernel it is
// the news if that woke the thread. But a thread that is stopped or frozen leaves its call, and then gets the
// signal. A handler that jumps out or raises an exception would drop whatever such a call had taken.
class Precedence {
 public:
  // The call is running, and has just found nothing or been woken.
  void note_awake() { awake_at_ = ticks_now(); }
  // A long absence since then may have been a stop.
  [[nodiscard]] bool is_signals() const {
    return awake_at_ != 0 && signal_is_held() && ticks_now() - awake_at_ > to_ticks(100 * kMillisecond);
  }

 private:
  uint64_t awake_at_ = 0;
};

// Waits for the kernel's socket alone. False if the time ran out.
inline bool sleep_in_kernel(int descriptor, short events, int64_t timeout) {
  pollfd entry{descriptor, events, 0};
  long result = front::block(call_of(SYS_ppoll, &entry, 1, TimeLimit(timeout).argument(), nullptr, 0));
  if (result == -EINVAL) result = poll_by_select(&entry, 1, timeout, nullptr);
  if (result == 0) return false;
  if (entry.revents != POLLERR) return true;
  // An error queue that nobody reads ends every poll at once, so the caller must try now and then.
  nap(std::min(timeout, kMillisecond));
  return timeout > kMillisecond;
}

}  // namespace nearwire::guest
