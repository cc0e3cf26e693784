// How a socket takes a slot and leaves it.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

enum class TcpState : uint8_t { kEstablished = 1, kFinWait1 = 4, kFinWait2 = 5, kClosed = 7, kCloseWait = 8 };
TcpState tcp_state(int descriptor);

inline bool peers_stream_has_ended(TcpState state) {
  return state > TcpState::kFinWait2;
}

// Of the slot that the socket has, or last had.
inline channel::Tenancy& own_tenancy(const Socket& socket) {
  return socket.mapping->shared->tenancy(socket.slot_index, socket.side);
}
inline uint32_t peer_state(const Socket& socket) {
  return socket.mapping->shared->tenancy(socket.slot_index, 1 - socket.side).state.load();
}

// With the lock of that direction, and a slot. Each does nothing while a kernel call is under way.
void open_incoming(Socket& socket);  // arms the ring
void open_outgoing(Socket& socket);  // lets the reader know how much is on TCP

// Reads the options that rings honour from the kernel.
void load_options(Socket& socket);
void load_read_options(Socket& socket);  // those of them that bear on a read or an accept

// True if the slot is of no more use. With either lock, and a slot.
bool slot_is_spent(Socket& socket);

enum class Cause {
  kChoice,     // the connection goes on over TCP
  kClose,      // the last descriptor is about to be closed
  kKernelEnd,  // the kernel has reported FIN or an error
  kNonsense,   // the ring cannot be believed
};

// With no lock held.
void lock_and_detach(Socket& socket, Cause cause);

// The rest need process_lock and no other.

void attach(Socket& socket, Mapping& mapping, uint32_t slot);
// Seals both rings, and moves unread bytes to the socket's residue. Does nothing without a slot.
void detach(Socket& socket, Cause cause = Cause::kChoice);
void detach_all(Mapping& mapping);
void detach_all();

// Drops the connection with a reset. The socket then reports ECONNRESET, as if the peer had sent one.
void reset_connection(Socket& socket, int descriptor);
// Has the guest report ECONNRESET in place of any error of the kernel's, unless the program has had one.
void hold_reset(Socket& socket, int descriptor);

}  // namespace nearwire::guest
