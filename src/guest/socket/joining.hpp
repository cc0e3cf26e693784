// How a socket takes a slot, and how each of its rings comes to be used.
#pragma once

#include "guest/socket/socket.hpp"
#include "guest/socket/tcp_state.hpp"
#include "protocol/wire/ticket.hpp"

namespace nearwire::guest {

// A socket that is connecting or established has not failed, whatever became of its earlier tries.
void forget_earlier_failure(Socket& socket);

// With the turn of that direction, and a slot. Each does nothing while a call may be in the kernel.
void open_incoming(Socket& socket);  // says how much it has taken, and arms the ring if that is all
void open_outgoing(Socket& socket);  // lets the reader know how much is on TCP

// Read KernelOptions from the kernel.
void load_read_options(Socket& socket);  // those that bear on a read or an accept
void load_write_options(Socket& socket);
void load_linger(Socket& socket);  // outside a run
// Tells the peer if a forked relative may hold the socket (channel::End::shared_inode).
void announce_heirs(Socket& socket);

// Needs no lock, and cannot fail. The rings end when the notices are next handled.
void seal_at_once(Socket& socket, channel::Slot& slot);

// For a thread that is about to sleep on the kernel's socket alone. It keeps the incoming ring disarmed until
// `end_kernel_wait`, which must follow in any case. False if ring bytes may be unread.
bool begin_kernel_wait(Socket& socket);
void end_kernel_wait(Socket& socket);

// The rest need process_lock.

// With both turns, in which any `ticket` was read.
void enter_slot(Socket& socket, Mapping& mapping, uint32_t slot, const wire::Ticket* ticket = nullptr);
// After the news kTookSlot has been delivered.
void open_rings(Socket& socket);

}  // namespace nearwire::guest
