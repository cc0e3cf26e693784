// A wrapper stands in for a socket that changes hands when no agent will hand its bytes back. It is a Unix
// socket whose queue holds the TCP socket and its parcel (parcel.hpp). A guest puts the socket back in its
// place. To any other code it is a socket whose first read fails with ECONNRESET, and the connection's other
// holders lose nothing. With no lock held.
#pragma once

#include "guest/socket/rebuilding.hpp"
#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// One call by which sockets change hands.
class HandOver {
 public:
  enum class Heir { kSeemsGuest, kUnknown, kOutsider };

  // True if the kernel's socket then has all that the guest knows. `heir` only decides how hard it tries.
  bool make_whole(Socket& socket, Heir heir);
  // For one that is not whole, and can have no wrapper. It does as `hand_back`.
  void insist(Socket& socket);

 private:
  HandBackPatience patience_;
  HandBackPatience brief_patience_{1};
};

// For a socket that is not whole. Returns a new descriptor that closes on exec, or -1 if there is no room.
int wrap(Socket& socket);
bool is_wrapper(int descriptor);
// Puts the socket in the wrapper's place, and follows it.
void unwrap(int descriptor, bool closes_on_exec);
// Returns a new descriptor of the socket, for the process that has wrapped it, or -1.
int socket_in(int wrapper);

}  // namespace nearwire::guest
