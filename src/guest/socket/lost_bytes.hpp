// A process that dies on unread ring bytes sends a FIN, since its kernel knows nothing of them. The writer
// must not take that for a clean end.
//
// While it has its slot, it sees the unread bytes itself. Before it leaves, it has the agent guard them, with
// a linger on the reader's socket (channel::Tenancy). If the agent does not, the socket is `unguarded`: it
// goes on looking at the slot that it left, and so do its copies in children. The channel's memory stays
// mapped for that, whatever becomes of the session.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// What has become of the bytes that the socket wrote to its ring.
enum class Fate {
  kSafe,  // read, or their loss would bring a reset, or the program has had one
  kUnknown,
  kLost,
};

// These need no lock. For a socket that has a slot or is unguarded.

// `ended` if the kernel has reported FIN or an error; otherwise this asks it.
Fate fate_of_sent(const Socket& socket, int descriptor, bool ended = false);
// For `events` that the kernel has just reported. If they come from a FIN that the peer's guest did not
// announce, the next call deals with that first. Returns the events that this will add.
uint32_t events_of_loss(Socket& socket, uint32_t events);

// With no lock held, before a write behind unread bytes. A program that only writes would otherwise depend on
// the agent for the news.
void look_for_death(Socket& socket);

// The rest need process_lock.

// With both of the socket's locks too, and its rings sealed.
void have_sent_bytes_guarded(Socket& socket);
// Likewise, when they are lost. If a dead peer had shut down and its FIN is here, its stream is whole. A
// reset then only breaks the pipe, and does nothing once this end has shut down too. False if that is not so.
bool break_after_fin(Socket& socket, int descriptor);

// Makes the socket unguarded, as it leaves its slot.
void begin_doubt(Socket& socket);
void end_doubt(Socket& socket);
// Ends the doubt about an unguarded socket, if it can be ended by now.
void review_unguarded(Socket& socket, int descriptor);
// Gives the doubt a second to end, now that there is an agent. That agent may yet have to guard the bytes, or
// have found their reader dying, with its FIN still to come.
void await_fate(Socket& socket, int descriptor);
void review_unguarded(Mapping& mapping);
// Deals with what `events_of_loss` has found.
void review_fins();

}  // namespace nearwire::guest
