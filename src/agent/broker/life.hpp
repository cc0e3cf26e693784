// A VM's life on one host. life.cpp has the whole table, and the registry only carries out its effects.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace nearwire::agent::life {

// An orphan is a channel that the VM's processes have mapped and that this worker does not hold.
enum class State : uint8_t {
  kNew,
  // Here.
  kRecovering,  // its orphans are being sealed, and callers wait at its door
  kPresent,     // it has no orphan
  kUnsure,      // it may have one that could not be sealed
  // Leaving. It is stored as being here, so that a new worker seals what is left.
  kSealingOrphans,
  kSealing,
  kUnsealed,  // it may have an open orphan, so it has not departed
  // Departed. If its process ends, the fleet has it as missing until it is announced or presumed dead.
  kDeparted,
  kDepartedEarlier,  // by the records alone. An earlier worker may have taken it back, and died
  kRechecking,       // the same, and it is told to depart again
  // No longer registered.
  kReleased,  // the agent has left it, and remembers it while its namespace lasts
  kDead,      // its crash was found late, and its host has yet to say which processes were its own
  kGone,
};

enum class Event : uint8_t {
  kAdmitClean,  // no process in it can have a channel
  kAdmitUsed,
  kGetDoor,  // the program that had taken its door's address has let go
  kDepart,
  kArrive,
  kOrphansSealed,
  kOrphansRemain,
  kOrphansTakeTooLong,
  kSealsFinished,
  kSealsTakeTooLong,
  kStop,  // it is removed, and its programs may run on
  kEnd,
  kDieUnseen,
  kRelease,
  kForget,
};

enum class Effect : uint8_t {
  kShutDoor,
  kDismiss,  // seal its channels, and hang up its sessions
  kSealOrphans,
  kOpenDoor,
  kAwaitSeals,
  kStore,
  kTellFleetOfDeparture,
  kConfirmDeparture,
  kCancelDeparture,
  kRollBack,  // fail the departure for its orphans, and make it arrive
  kTimeOut,   // the same for its recalls
  kLetGo,     // of its namespace
};

struct Step {
  State next;
  std::vector<Effect> effects;  // in order
};

// Nothing if the event means nothing in that state.
std::optional<Step> step(State state, Event event);

constexpr bool is_here(State state) {
  return state >= State::kRecovering && state <= State::kUnsure;
}
// Leaving or departed.
constexpr bool is_away(State state) {
  return state >= State::kSealingOrphans && state <= State::kRechecking;
}
constexpr bool has_departed(State state) {
  return state >= State::kDeparted && state <= State::kRechecking;
}
constexpr bool is_registered(State state) {
  return is_here(state) || is_away(state);
}

}  // namespace nearwire::agent::life
