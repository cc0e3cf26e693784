// The states of a socket, and the events that move it between them. state.cpp explains each.
#pragma once

#include <cstdint>

#include "guest/sys/table.hpp"

namespace nearwire::guest {

enum class State : uint8_t {
  kClosed,
  kFresh,
  kOffered,
  kPinned,
  kListening,
  kRing,  // from here on, the kernel's socket may lack some of the bytes
  kDraining,
};

enum class Event : uint8_t {
  kOpen,
  kListen,
  kOffer,
  kOfferEnds,
  kBar,
  kDisconnect,
  kTakeSlot,
  kClaim,
  kBirth,
  kSeal,
  kEmptied,
  kClose,
};

// An event that does not apply to a state leaves it as it is.
State successor(State state, Event event);

// The path that reads and writes take in this state, unless the socket holds an error for the program.
Path path_in(State state);

}  // namespace nearwire::guest
