// How the guest makes a connection fail, when it cannot go on intact.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// Dials nothing, and gives EISCONN if a call has told the program that the socket is connected. Otherwise it
// ends a pending connect as any other address would, so a socket that has been reset is disconnected.
inline long connect_to_nothing(int descriptor) {
  const sockaddr nothing{AF_UNIX, {}};
  return sys(SYS_connect, descriptor, &nothing, sizeof nothing);
}

// Whether a run is open, or else the program itself has asked for that.
inline bool resets_on_close(int descriptor) {
  linger on_close{};
  return get_option(descriptor, SOL_SOCKET, SO_LINGER, on_close) && on_close.l_onoff != 0 &&
         on_close.l_linger == 0;
}

// Ends a run's reset on close. The kernel keeps the time of a linger that is turned off.
void put_linger_back(int descriptor, const linger& programs);

// Drops the connection with a reset. Every holder then reads an error, and never a clean end, even one
// outside Nearwire.
void reset_connection(Socket& socket, int descriptor);
// With a slot. Holds the error of a peer that could not send its reset (Ending::kFinIsReset).
void learn_of_reset_by_fin(Socket& socket);

// Puts an unconnected socket, which fails every call, in a descriptor's place. The connection's other holders
// lose nothing.
void spoil(int descriptor);

// Before the guest disconnects the socket, for the next two.
void keep_own_name(Socket& socket, int descriptor);
// getsockname. The guest can reset a connection only by disconnecting it, which clears an address that the
// program did not bind. A reset from the peer does not, so the guest answers from then on. With no lock held.
long get_own_name(Socket& socket, const Call& call);
// For a closed socket that has changed hands. The holder that disconnected it has left the address in marks.
void learn_own_name(Socket& socket, int descriptor);
void remove_name_marks(int descriptor);

}  // namespace nearwire::guest
