// How a socket takes a slot, and how each of its rings comes to be used.
#pragma once

#include <linux/tcp.h>

#include <optional>

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

enum class TcpState : uint8_t { kEstablished = 1, kFinWait1 = 4, kFinWait2 = 5, kClosed = 7, kCloseWait = 8 };
TcpState tcp_state(int descriptor);

// Dials nothing, and gives EISCONN if a call has told the program that the socket is connected. Otherwise it
// ends a pending connect as any other address would, so a socket that has been reset is disconnected.
inline long connect_to_nothing(int descriptor) {
  const sockaddr nothing{AF_UNIX, {}};
  return sys(SYS_connect, descriptor, &nothing, sizeof nothing);
}

inline bool peers_stream_has_ended(TcpState state) {
  return state > TcpState::kFinWait2;
}

// Whether the kernel records ECONNRESET when it disconnects a socket in that state.
inline bool is_reset_by_disconnect(TcpState state) {
  return state == TcpState::kEstablished || state == TcpState::kFinWait1 || state == TcpState::kFinWait2 ||
         state == TcpState::kCloseWait;
}

// A socket that is connecting or established has not failed, whatever became of its earlier tries.
void forget_earlier_failure(Socket& socket);

// One of the kernel's queues, and its counters at the same moment.
struct KernelQueue {
  tcp_info info;
  uint32_t length;
};
// Makes the ioctl while `counter` stands still. Nothing if it will not, or the connection is ending.
std::optional<KernelQueue> look_at_queue(int descriptor, unsigned long request, __u64 tcp_info::*counter);

// For the send queue: all that the kernel has taken to send, from an origin of its own.
inline uint32_t sequence_sent(const KernelQueue& queue) {
  return static_cast<uint32_t>(queue.info.tcpi_bytes_acked) + queue.length;
}

// Of the slot that the socket has, or has just left.
inline channel::Tenancy& own_tenancy(const Socket& socket) {
  return socket.mapping->shared->tenancy(socket.slot_index, socket.side);
}
inline uint32_t peer_state(const Socket& socket) {
  return socket.mapping->shared->tenancy(socket.slot_index, 1 - socket.side).state.load();
}

// With the turn of that direction, and a slot. Each does nothing while a call may be in the kernel.
void open_incoming(Socket& socket);  // says how much it has taken, and arms the ring if that is all
void open_outgoing(Socket& socket);  // lets the reader know how much is on TCP

// Read KernelOptions from the kernel.
void load_read_options(Socket& socket);  // those that bear on a read or an accept
void load_write_options(Socket& socket);

// Needs no lock, and cannot fail. The rings end when the notices are next handled.
void seal_at_once(Socket& socket, channel::Slot& slot);

// For a thread that is about to sleep on the kernel's socket alone. It keeps the incoming ring disarmed until
// `end_kernel_wait`, which must follow in any case. False if ring bytes may be unread.
bool begin_kernel_wait(Socket& socket);
void end_kernel_wait(Socket& socket);

// The rest need process_lock.

// For a socket in State::kOffered. False if another thread keeps a turn, and then nothing has changed.
bool take_slot(Socket& socket, Mapping& mapping, uint32_t slot);
// After the news kTookSlot has been delivered.
void open_rings(Socket& socket);

}  // namespace nearwire::guest
