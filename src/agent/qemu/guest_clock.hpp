#pragma once

#include <deque>
#include <optional>

#include "agent/fleet/timing.hpp"

namespace nearwire::agent::qemu {

// Converts between the host's steady clock and a VM's, which stands still while the VM is paused. It errs
// towards taking the VM's moments for later than they were, which spares a connection rather than resets it.
class GuestClock {
 public:
  using Time = fleet::Time;

  void stop(Time now);
  void resume(Time now);
  void note_absence(Time since, Time now);
  // A message has come that the VM sent at `sent`, by its own clock.
  void compare(Time sent, Time now);

  // These keep kNever and kForever, and take any number.
  [[nodiscard]] Time to_guest(Time time) const;
  [[nodiscard]] Time to_host(Time time) const;

 private:
  struct Pause {
    Time from;
    Time until;
  };

  [[nodiscard]] Time without_pauses(Time time) const;

  std::deque<Pause> pauses_;  // the latest few, in order
  Time forgotten_{};          // the length of all others
  std::optional<Time> stopped_;
  Time ahead_{};  // of the host's clock without its pauses
  Time compared_ = fleet::kNever;
};

}  // namespace nearwire::agent::qemu
