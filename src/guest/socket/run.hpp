// The guest's side of a run on a ring, and of the recall that ends it (protocol/channel/recall.hpp).
#pragma once

#include "guest/socket/recalled.hpp"
#include "guest/socket/socket.hpp"
#include "protocol/channel/recall.hpp"

namespace nearwire::guest {

using channel::Recall;
using channel::Run;

// These need the sending turn, and a slot.

// `given` is the kernel's count of the bytes that it has taken to send. False if the ring must stay unused.
bool begin_run(Socket& socket, uint32_t given);
// Before the kernel's socket sends anything, or reaches a holder that might. If the run is over, the socket
// may hold an error that this has met. It waits only in a socket map, for a second at most.
Recall end_run(Socket& socket);
// For a run that cannot be ended. The connection fails visibly.
void abandon_run(Socket& socket);

// With no lock held, before a read gives the peer's FIN. That may be an heir's half-close, or follow a death
// on bytes that have been recalled since. If the peer's kernel does not tell within a second, the read fails.
void await_dead_readers_answer(Socket& socket);

// The rest need no lock.

// Whether this guest has yet to see its last run end, and to learn whether its reader died on those bytes.
inline bool is_run_unsettled(const Socket& socket) {
  return __atomic_load_n(&socket.out.has_run, __ATOMIC_RELAXED) || socket.flow.awaits_dead_readers_end.load();
}
// With a slot. Whether a living agent is in the middle of its recall, which it will finish however long it is
// held up.
bool is_agent_recalling(const Socket& socket);
// Whether the socket has a slot, and bytes that are to be read in its ring.
bool has_unread_in_ring(const Socket& socket);
// Whether the peer may still end its run, as far as this end can come to see.
bool awaits_peers_run(const Socket& socket);

// Asks the agent to end the peer's run, in case the peer makes no call. With process_lock.
void ask_for_recall(const Socket& socket);

}  // namespace nearwire::guest
