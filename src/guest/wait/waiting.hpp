// How a thread waits: a bounded spin where that has been paying, and then sleep.
#pragma once

#include "guest/socket/socket.hpp"
#include "guest/sys/signals.hpp"

namespace nearwire::guest {

// A timeout that the program asked for. It starts when it is first consulted, so a call that never sleeps
// reads no clock, and none ends early.
class Deadline {
 public:
  static constexpr int64_t kNever = INT64_MAX;

  explicit Deadline(int64_t timeout) : timeout_(timeout) {}

  // Saturates at kNever.
  static int64_t duration(int64_t seconds, int64_t nanoseconds) {
    return seconds > (kNever / kSecond) / 2 ? kNever : seconds * kSecond + nanoseconds;
  }

  [[nodiscard]] bool is_immediate() const { return timeout_ == 0; }
  [[nodiscard]] bool is_never() const { return timeout_ == kNever; }
  [[nodiscard]] bool has_started() const { return start_ != 0; }

  int64_t remaining() {
    if (is_immediate() || is_never()) return timeout_;
    const int64_t now = exact_now();
    if (start_ == 0) start_ = now;
    return now - start_ < timeout_ ? timeout_ - (now - start_) : 0;
  }

 private:
  int64_t timeout_;
  int64_t start_ = 0;
};

// The program's timeout, where null means none. Returns -errno if it is bad.
inline int64_t read_timeout(const timespec* given) {
  timespec timeout{};
  if (given == nullptr) return Deadline::kNever;
  if (!copy(&timeout, given, sizeof timeout)) return -EFAULT;
  if (timeout.tv_sec < 0 || timeout.tv_nsec < 0 || timeout.tv_nsec >= kSecond) return -EINVAL;
  return Deadline::duration(timeout.tv_sec, timeout.tv_nsec);
}

// A reader that has had nothing for this long sleeps in the kernel. It is the longest that a sleeper can miss
// an error of which neither the peer nor the agent knows.
inline constexpr int64_t kIdle = 500 * kMillisecond;

inline bool core_is_busy(int64_t now) {
  return now < front::this_thread().waits.busy_until;
}

// While rings keep a loop busy or spinning, the kernel's events wait no longer than this. On a busy core the
// thread is away for much longer than the short interval anyway, and would ask on every turn.
inline bool is_time_to_ask_kernel(int64_t asked_at) {
  const int64_t now = rough_now();
  return now - asked_at >= (core_is_busy(now) ? 200 : 20) * kMicrosecond;
}

// One wait's spin. The policy is at the top of waiting.cpp.
class Spinner {
 public:
  // The spin ends with the deadline, if there is one.
  explicit Spinner(Deadline* deadline = nullptr) : deadline_(deadline) {}
  ~Spinner() {
    if (state_ != State::kUnused) end();
  }
  Spinner(const Spinner&) = delete;
  Spinner& operator=(const Spinner&) = delete;

  // Lets a moment pass. False, from then on, once it is time to sleep.
  bool again();

 private:
  enum class State { kUnused, kSpinning, kOver };

  void begin(WaitHistory& history, int64_t now);
  void end();
  void settle(bool saved_a_sleep);

  Deadline* deadline_;
  State state_ = State::kUnused;
  bool may_yield_ = false;
  bool on_credit_ = false;
  int64_t worked_ = 0;  // between the last wait and this one
  int64_t budget_ = 0;
  int64_t spent_ = 0;  // of the core's time, not counting what other threads used
  int64_t last_ = 0;
  int64_t yield_at_ = 0;
};

// Lets other threads have the core, outside a wait, unless yields have been going badly.
void give_way();

// Sleeps on the socket's futex for at most `timeout`, unless `is_over()` once the peer can see the sleeper.
// False if the time ran out. The peer, the agent and this process all wake it for whatever they do.
template <typename IsOver>
bool sleep_on(const Socket& socket, channel::Slot& slot, int64_t timeout, IsOver&& is_over) {
  socket.mapping->ledger->spare.release(*socket.mapping->shared);
  channel::Ring& incoming = socket.incoming(slot);
  incoming.sleeping.store(1);
  if (is_over()) return true;
  const timespec limit = to_timespec(timeout);
  return front::block(call_of(SYS_futex, &incoming.sleeping, FUTEX_WAIT, 1, &limit)) != -ETIMEDOUT;
}

// Waits for the kernel's socket alone. False if the time ran out.
inline bool sleep_in_kernel(int descriptor, short events, int64_t timeout) {
  pollfd entry{descriptor, events, 0};
  timespec limit = to_timespec(timeout);
  return front::block(
             call_of(SYS_ppoll, &entry, 1, timeout == Deadline::kNever ? nullptr : &limit, nullptr, 0)) != 0;
}

// The result of a blocking socket call that a held signal has ended before any byte moved.
inline long interrupted(const Deadline& deadline) {
  return front::this_thread().must_not_restart || !deadline.is_never() ? -EINTR : kRestart;
}

inline bool signal_is_held() {
  return front::this_thread().held != 0;
}

}  // namespace nearwire::guest
