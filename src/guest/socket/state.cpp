// The socket's state machine.
//
// The kernel's connection is always there. The state says what else a read or a write must look at.
//
//   State         Path    Meaning
//   kClosed       -       The object is free, or its last descriptor has been closed.
//   kFresh        direct  On TCP. Some calls are counted, and seek a slot (offers.hpp).
//   kOffered      direct  On TCP, with no call counted. The offer stands while the peer is elsewhere.
//   kPinned       direct  On TCP for good. `Socket::barrier` says why.
//   kListening    direct  A listener, which carries no bytes.
//   kRing         ring    It has a slot. Each direction alternates between its ring and TCP by itself
//                         (protocol/channel/writer.hpp).
//   kDraining     slow    Both rings are sealed. It keeps the slot until both runs are over (leaving.hpp).
//
//   Event         From                  To            When
//   kOpen         kClosed               kFresh        socket, accept, or a descriptor from elsewhere
//   kListen       kFresh, kPinned       kListening    listen
//   kOffer        kFresh                kOffered      the offer has been sent
//   kOfferEnds    kOffered              kFresh        it is refused, lost with the session, or out of date
//   kBar          kFresh, kOffered      kPinned       the socket has a barrier
//   kDisconnect   kOffered, kPinned     kFresh        connect with AF_UNSPEC
//   kTakeSlot     kOffered              kRing         the agent has paired it
//   kClaim        kFresh                kRing         it has claimed or joined a slot by its ticket
//   kBirth        kOffered, kRing,      kFresh        in the child of a fork, which has no slot
//                 kDraining
//   kSeal         kRing                 kDraining     anything that ends the rings, at either end
//   kEmptied      kDraining             kFresh        it has left its slot
//   kClose        any                   kClosed
//
// A socket with a barrier takes kBar whenever it comes to kFresh.
//
// `advance` in socket.cpp makes every change, under process_lock, and rewrites the descriptor's word. A call
// that began on the old path may still be under way:
//
//   From direct to ring, such a call is in its thread's note. The rings stay shut until no note names the
//   socket, and the byte counts are then read from the kernel (joining.cpp).
//   From ring to slow, such a call has a turn. The seal makes its write fail, and the socket leaves the slot
//   only with both turns (leaving.cpp).
//
// No transition calls the folders above. It posts news (news.hpp), which they collect.
#include "guest/socket/state.hpp"

namespace nearwire::guest {
namespace {

template <typename... States>
constexpr uint32_t any_of(States... states) {
  return (... | (1U << static_cast<int>(states)));
}

struct Transition {
  Event event;
  uint32_t from;
  State to;
};

using enum State;

constexpr uint32_t kOnTcp = any_of(kFresh, kOffered, kPinned);

constexpr Transition kTransitions[] = {
    {Event::kOpen, any_of(kClosed), kFresh},
    {Event::kListen, any_of(kFresh, kPinned), kListening},
    {Event::kOffer, any_of(kFresh), kOffered},
    {Event::kOfferEnds, any_of(kOffered), kFresh},
    {Event::kBar, any_of(kFresh, kOffered), kPinned},
    {Event::kDisconnect, any_of(kOffered, kPinned), kFresh},
    {Event::kTakeSlot, any_of(kOffered), kRing},
    {Event::kClaim, any_of(kFresh), kRing},
    {Event::kBirth, any_of(kOffered, kRing, kDraining), kFresh},
    {Event::kSeal, any_of(kRing), kDraining},
    {Event::kEmptied, any_of(kDraining), kFresh},
    {Event::kClose, ~0U, kClosed},
};

}  // namespace

State successor(State state, Event event) {
  for (const Transition& transition : kTransitions) {
    if (transition.event == event && (transition.from & any_of(state)) != 0) return transition.to;
  }
  return state;
}

Path path_in(State state) {
  if ((any_of(state) & (kOnTcp | any_of(kListening))) != 0) return Path::kDirect;
  return state == kRing ? Path::kRing : Path::kSlow;
}

}  // namespace nearwire::guest
