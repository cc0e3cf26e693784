// The start of a wait: a spin, if the thread's SpinAccount allows one.
#pragma once

#include "guest/sys/deadline.hpp"

namespace nearwire::guest {

// NEARWIRE_SPIN=0 clears this. No thread then spins: a quick exchange between two threads that each have a
// core takes some tens of microseconds and not one, and never keeps a core busy while it waits.
[[gnu::visibility("hidden")]] inline bool spinning_is_allowed = true;

// One wait's spin. It has saved a sleep if it goes out of scope before `again` has said no.
class Spinner {
 public:
  // The spin ends with the deadline, if there is one.
  explicit Spinner(Deadline* deadline = nullptr) : deadline_(deadline) {}
  ~Spinner() {
    if (state_ == State::kSpinning) settle(true);
  }
  Spinner(const Spinner&) = delete;
  Spinner& operator=(const Spinner&) = delete;

  // Lets a moment pass. False, from then on, once it is time to sleep. The first call rings the thread's held
  // bells.
  bool again();

 private:
  enum class State : uint8_t { kUnused, kSpinning, kOver };

  bool begin();
  void settle(bool saved_a_sleep);

  Deadline* deadline_;
  State state_ = State::kUnused;
  int32_t budget_ = 0;
  int32_t spun_ = 0;
  int64_t began_at_ = 0;
};

}  // namespace nearwire::guest
