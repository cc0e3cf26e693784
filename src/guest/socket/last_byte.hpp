// How a writer makes its ring's unread bytes safe when neither its reader nor the agent acts. It takes the
// last of them back, and sends that byte over TCP. The reader cannot reach it before the others, so its own
// kernel resets the connection if it dies on any of them, and keeps an urgent byte that follows.
#pragma once

#include "guest/socket/rebuilding.hpp"
#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// The resend that is under way. It has all that another process needs to finish it.
struct Resend {
  Socket* socket;
  linger programs;
  uint64_t given_before;
  unsigned char byte;
};

// For a socket whose rings have ended, with process_lock. Does nothing if any byte or a FIN follows the ring
// already, if the reader has seen to its bytes or the agent has sealed the channel, or once the socket is in
// doubt and may be shared.
void resend_last_byte(Socket& socket);
// One step of the wait for proof that comes first, with no lock held. False once the time is up.
bool nap_before_resend(const Socket& socket, HandBackPatience& patience);
// For the parent of a vfork child that was killed with process_lock, before it ends the child's turns.
void finish_resending();

// For an idle child (idle_child.hpp), with process_lock. Null means the process's own memory.
void keep_resends_in(Resend* shared);
// In that child, whose parent was killed while it resent. False if the byte is lost.
bool finish_parents_resend(Socket& socket);
// In that child too, as `resend_last_byte`. It also learns how many bytes follow the ring.
void resend_for_parent(Socket& socket);

// Nothing that the parent sends may overtake that byte. tests/model/childs_resend.pml is a model of this.

// A child that was killed may have taken the byte with it.
enum class ChildsResend { kNone, kUnderWay, kCutShort };
ChildsResend childs_resend(const Socket& socket, int descriptor);
// Around each write to the kernel, with the sending turn.
void begin_write_beside_child(Socket& socket, int descriptor);
void end_write_beside_child(Socket& socket);
// Before anything else can follow a ring whose bytes are not known to be safe.
void bar_childs_resend(Socket& socket);
// No byte can follow a FIN, so this waits for proof, or else resends. With no lock held.
void prove_for_child_before_fin(Socket& socket);

}  // namespace nearwire::guest
