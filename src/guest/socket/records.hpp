// What the process tells operators about each of its sockets, through the mailbox.
#pragma once

#include "guest/link/mailbox.hpp"
#include "guest/socket/socket.hpp"

namespace nearwire::guest {

inline wire::SocketRecord& record_of(const Socket& socket) {
  return record_at(socket.index());
}

[[gnu::cold]] void add_to_shared_totals(Thread& thread, size_t ring_bytes);

// Most threads have a shard of the totals to themselves, and Thread::tcp_bytes_at points into it.
inline void add_ring_bytes(Thread& thread, size_t count) {
  if (thread.tcp_bytes_at == nullptr) return add_to_shared_totals(thread, count);
  auto& own = *pointer<wire::Totals>(word(thread.tcp_bytes_at) - long{offsetof(wire::Totals, tcp_bytes)});
  own.ring_bytes.store_release(own.ring_bytes.load() + count);
}

// Does nothing if the record is not mapped.
inline void publish_count(uint32_t record, Atomic<uint64_t> wire::SocketRecord::*figure, uint64_t count) {
  if (record < socket_records.count.load()) [[likely]]
    (socket_records.first[record].*figure).store_release(count);
}

// With the receiving turn.
inline void count_ring_bytes_read(Socket& socket, size_t count) {
  ++socket.in.ring_calls;
  publish_count(socket.in.record, &wire::SocketRecord::ring_received, socket.in.ring_bytes += count);
}

// With the sending turn.
inline void count_ring_bytes_written(Socket& socket, size_t count, Thread& thread) {
  ++socket.out.ring_calls;
  publish_count(socket.out.record, &wire::SocketRecord::ring_sent, socket.out.ring_bytes += count);
  add_ring_bytes(thread, count);
}

// Brings the record's descriptor and reason up to date. Needs process_lock.
void fill_record(const Socket& socket);

}  // namespace nearwire::guest
