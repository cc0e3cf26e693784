// A program counts on getting the lowest free number, as when it replaces descriptor 0, 1 or 2 by closing it
// and opening a file. So does every descriptor that the guest makes, in any thread. The two therefore take
// turns, and the guest moves its own out of the way before the program goes on.
#pragma once

#include "guest/sys/kernel.hpp"

namespace nearwire::guest {

inline constexpr int kStandardNumbers = 3;

// Around a call of the program's that takes a number.
class ProgramTakesNumber {
 public:
  ProgramTakesNumber();
  ~ProgramTakesNumber();
  ProgramTakesNumber(const ProgramTakesNumber&) = delete;
  ProgramTakesNumber& operator=(const ProgramTakesNumber&) = delete;

 private:
  bool is_counted_;
};

// Around a call of the guest's that does, and the descriptor's close or move. It must wait for
// nothing meanwhile. A descriptor that is closed within it keeps no number at all from the program.
class GuestTakesNumbers {
 public:
  GuestTakesNumbers();
  ~GuestTakesNumbers();
  GuestTakesNumbers(const GuestTakesNumbers&) = delete;
  GuestTakesNumbers& operator=(const GuestTakesNumbers&) = delete;

  // Returns the descriptor's new number, far above the program's. With none to spare there, it does as the
  // next. Both pass an error on.
  [[nodiscard]] long move_far(long descriptor) const;
  // Moves it only off 0, 1 and 2, if a number is free. A move drops the process's locks on the file.
  [[nodiscard]] long move_aside(long descriptor) const;

 private:
  bool is_counted_;
};

// Called after each of those in a process with threads, with any locks held. A poll of a number that the
// program has closed may have met the guest's file there, and gone back to sleep.
[[gnu::visibility("hidden")]] inline void (*after_guest_had_numbers)();

// `sys`, for a call that returns a close-on-exec descriptor.
template <typename... Arguments>
long open_own(long number, Arguments... arguments) {
  const GuestTakesNumbers taking;
  return taking.move_far(sys(number, arguments...));
}

// In the child of a fork.
void forget_number_takers();

}  // namespace nearwire::guest
