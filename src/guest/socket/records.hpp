// What the process tells operators about each of its sockets, through the mailbox.
#pragma once

#include "guest/link/mailbox.hpp"
#include "guest/socket/socket.hpp"

namespace nearwire::guest {

inline wire::SocketRecord& record_of(const Socket& socket) {
  return record_at(socket.index());
}

// With the receiving turn.
inline void count_ring_bytes_read(Socket& socket, size_t count) {
  record_at(socket.in.record).ring_received.store_release(socket.in.ring_bytes += count);
}

// With the sending turn. `now` is the time-stamp counter.
inline void count_ring_bytes_written(Socket& socket, size_t count, uint64_t now) {
  socket.out.written_at = rough_time_of(now);
  record_at(socket.out.record).ring_sent.store_release(socket.out.ring_bytes += count);
  totals().ring_bytes.fetch_add(count);
}

// Brings the record's descriptor and reason up to date. Needs process_lock.
void fill_record(const Socket& socket);

}  // namespace nearwire::guest
