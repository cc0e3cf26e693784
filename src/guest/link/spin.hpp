// The start of a wait, before the thread sleeps.
//
// It spins if its SpinAccount allows that. Otherwise a busy thread yields its core once or twice. Where
// threads queue for a core, that is the switch that a sleep would have made, and what arrives meanwhile needs
// no wake-up.
#pragma once

#include "guest/sys/deadline.hpp"

namespace nearwire::guest {

// NEARWIRE_SPIN=0 clears this. No thread then spins or yields: a quick exchange between two threads that each
// have a core takes some tens of microseconds and not one, and never keeps a core busy while it waits.
[[gnu::visibility("hidden")]] inline bool spinning_is_allowed = true;

// Its next sleep is likely to be short too, and far shorter than kLongestHold or a time slice.
inline bool is_busy(const WaitState& state) {
  return state.last_sleep < to_ticks(500 * kMicrosecond);
}

// A yield that finds nobody else to run is over sooner than this.
inline constexpr int64_t kEmptyYield = 1500;

// In nanoseconds. What threads on other cores have used since the kernel's last tick is missing.
inline int64_t process_cpu_time() {
  timespec time{};
  sys(SYS_clock_gettime, CLOCK_PROCESS_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

// Yields the core once, outside a wait. False if yields are barred for now.
bool give_way();

// One wait's spin. It has saved a sleep if it goes out of scope before `again` has said no.
class Spinner {
 public:
  // The spin ends with the deadline, if there is one. `connections` is how many it awaits bytes from.
  explicit Spinner(Deadline* deadline = nullptr, size_t connections = SIZE_MAX,
                   Thread& thread = front::this_thread())
      : deadline_(deadline),
        thread_(thread),
        has_few_connections_(connections <= SpinAccount::kFewConnections) {}
  ~Spinner() {
    if (state_ == State::kSpinning || state_ == State::kYielding) settle(true);
  }
  Spinner(const Spinner&) = delete;
  Spinner& operator=(const Spinner&) = delete;

  // False if `again` would say no.
  bool is_allowed() {
    if (state_ == State::kUnused) begin();
    return state_ != State::kOver;
  }

  // Lets a moment pass. False, from then on, once it is time to sleep. The first call rings the thread's held
  // bells.
  bool again() { return is_allowed() && (state_ == State::kSpinning ? spin() : yield()); }

 private:
  enum class State : uint8_t { kUnused, kSpinning, kYielding, kOver };

  void begin();
  bool spin();
  bool yield();
  void settle(bool saved_a_sleep);

  Deadline* deadline_;
  Thread& thread_;
  bool has_few_connections_;
  State state_ = State::kUnused;
  uint8_t yields_ = 0;
  int32_t budget_ = 0;
  int32_t spun_ = 0;
  int64_t began_at_ = 0;
};

}  // namespace nearwire::guest
